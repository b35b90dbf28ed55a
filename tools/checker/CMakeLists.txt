find_package(nlohmann_json REQUIRED)

add_sigedge_library(checker
  SUBDIRECTORIES checks faults record report
  PUBLIC sigedge_protocol absl::flat_hash_map
  PRIVATE absl::strings nlohmann_json::nlohmann_json)
target_include_directories(sigedge_checker PUBLIC ${PROJECT_SOURCE_DIR}/tools)
