find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_library(HTTP_PARSER_LIBRARY http_parser REQUIRED)
pkg_check_modules(SERVICE_LIBRARIES REQUIRED IMPORTED_TARGET
  libsystemd prometheus-cpp-core tomlplusplus)

add_sigedge_library(service
  PUBLIC sigedge_net sigedge_protocol
  PRIVATE absl::strings spdlog::spdlog PkgConfig::SERVICE_LIBRARIES ${HTTP_PARSER_LIBRARY})
target_compile_definitions(sigedge_service PRIVATE SIGEDGE_VERSION="${PROJECT_VERSION}")
