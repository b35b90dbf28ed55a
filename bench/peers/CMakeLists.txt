add_executable(edge_load edge_load.cc)
target_link_libraries(edge_load PRIVATE sigedge_service sigedge_sip)
target_include_directories(edge_load PRIVATE ${PROJECT_SOURCE_DIR}/tools)
