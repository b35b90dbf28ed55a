find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_sigedge_library(cli
  PUBLIC sigedge_cluster
  PRIVATE sigedge_agent sigedge_client sigedge_gateway sigedge_listener sigedge_proxy sigedge_store
          absl::strings absl::time nlohmann_json::nlohmann_json)

add_executable(sigedge main.cc)
target_link_libraries(sigedge PRIVATE sigedge_cli CLI11::CLI11)
install(TARGETS sigedge COMPONENT server)
