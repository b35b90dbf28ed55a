add_sigedge_library(proxy PUBLIC sigedge_control sigedge_store absl::node_hash_map)
