find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(TOML REQUIRED IMPORTED_TARGET tomlplusplus)

add_sigedge_library(cluster
  SUBDIRECTORIES operations plan
  PUBLIC sigedge_control sigedge_service
  PRIVATE sigedge_store absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::TOML)
include(kamailio_scripts.cmake)
