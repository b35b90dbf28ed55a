add_sigedge_library(sip PUBLIC sigedge_protocol absl::inlined_vector absl::strings)
