add_sigedge_library(sip
  SUBDIRECTORIES gateway message phone tokens transaction
  PUBLIC sigedge_protocol absl::inlined_vector absl::strings)
