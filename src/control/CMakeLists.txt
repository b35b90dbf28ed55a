find_package(nlohmann_json REQUIRED)

add_sigedge_library(control
  PUBLIC sigedge_protocol sigedge_service
  PRIVATE absl::strings nlohmann_json::nlohmann_json)
