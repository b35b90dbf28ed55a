option(SIGEDGE_USE_LIBFUZZER "Link the fuzz targets with Clang's libFuzzer" OFF)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_main\\.cc$")
add_executable(sigedge-fuzzer ${sources})
set_target_properties(sigedge-fuzzer PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
target_include_directories(sigedge-fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sigedge-fuzzer PRIVATE
  sigedge_agent sigedge_client sigedge_control sigedge_gateway sigedge_listener sigedge_proxy
  sigedge_sip sigedge_store sigedge_fault_model)

if(SIGEDGE_USE_LIBFUZZER)
  target_sources(sigedge-fuzzer PRIVATE libfuzzer_main.cc)
  target_link_options(sigedge-fuzzer PRIVATE -fsanitize=fuzzer)
else()
  target_sources(sigedge-fuzzer PRIVATE rapidcheck_main.cc)
  target_compile_options(sigedge-fuzzer PRIVATE -O0)
  find_package(rapidcheck REQUIRED)
  target_link_libraries(sigedge-fuzzer PRIVATE rapidcheck)
  add_test(NAME parser_properties COMMAND sigedge-fuzzer)
endif()
