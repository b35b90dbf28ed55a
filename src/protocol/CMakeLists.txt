add_sigedge_library(protocol
  SUBDIRECTORIES records routing wire
  PUBLIC sigedge_crypto absl::flat_hash_map absl::inlined_vector)
