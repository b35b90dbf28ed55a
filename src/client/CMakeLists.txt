add_sigedge_library(client
  SUBDIRECTORIES driver handshake routes
  PUBLIC sigedge_messaging sigedge_net sigedge_sip)
add_subdirectory(library)
