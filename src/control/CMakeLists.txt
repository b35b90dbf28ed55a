find_package(nlohmann_json REQUIRED)

add_sigedge_library(control
  SUBDIRECTORIES diagnostics etcd membership revocations
  PUBLIC sigedge_protocol sigedge_service
  PRIVATE absl::strings nlohmann_json::nlohmann_json)
