find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)

add_sigedge_library(store
  SUBDIRECTORIES client copies disk protocol replica time
  PUBLIC sigedge_protocol sigedge_net sigedge_service sigedge_control
  PRIVATE absl::strings ${ROCKSDB_LIBRARY})
