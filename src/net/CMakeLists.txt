add_sigedge_library(net
  PUBLIC sigedge_crypto Threads::Threads
  PRIVATE OpenSSL::SSL absl::strings)
