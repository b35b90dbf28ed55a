add_sigedge_library(crypto PUBLIC sigedge_base PRIVATE OpenSSL::Crypto)
