add_sigedge_library(base PUBLIC fmt::fmt PRIVATE absl::strings)
