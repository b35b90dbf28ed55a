add_sigedge_library(trunk PUBLIC sigedge_protocol sigedge_service absl::flat_hash_map)
