add_sigedge_library(proxy PUBLIC sigedge_control sigedge_store sigedge_trunk absl::node_hash_map)
