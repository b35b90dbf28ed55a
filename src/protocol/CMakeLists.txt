add_sigedge_library(protocol PUBLIC sigedge_crypto absl::flat_hash_map absl::inlined_vector)
