add_sigedge_library(base PUBLIC fmt::fmt absl::flat_hash_map absl::hash PRIVATE absl::strings)
