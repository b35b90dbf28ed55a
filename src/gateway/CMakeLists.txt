add_sigedge_library(gateway
  SUBDIRECTORIES cells core relay worker
  PUBLIC sigedge_messaging sigedge_service sigedge_sip absl::flat_hash_map absl::flat_hash_set
  PRIVATE sigedge_control sigedge_sip_transport sigedge_trunk)
