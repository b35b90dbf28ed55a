find_package(nlohmann_json REQUIRED)
add_sigedge_library(agent PUBLIC sigedge_client sigedge_service
  PRIVATE sigedge_sip_transport absl::strings nlohmann_json::nlohmann_json)
