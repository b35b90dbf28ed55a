find_package(nlohmann_json REQUIRED)

add_sigedge_library(cluster
  PUBLIC sigedge_control sigedge_service
  PRIVATE sigedge_store absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto)
