file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(sigedge-simulator ${sources})
# The sources share most of their headers, so a unity build compiles several times faster.
set_target_properties(sigedge-simulator PROPERTIES UNITY_BUILD ON)
# Abseil identifies the type of a flag by the address of a symbol that its library shares.
set_target_properties(sigedge-simulator PROPERTIES CXX_VISIBILITY_PRESET default)
target_include_directories(sigedge-simulator PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sigedge-simulator PRIVATE
  sigedge_checker sigedge_client sigedge_fault_model sigedge_gateway sigedge_proxy sigedge_store
  absl::flags_parse)

add_test(NAME simulator_help COMMAND sigedge-simulator --help)
set_tests_properties(simulator_help PROPERTIES PASS_REGULAR_EXPRESSION "The first seed")
add_test(NAME simulator_seeds COMMAND sigedge-simulator --count 500)
# Abseil's hash order differs between processes, so this fails if any behaviour depends on it.
add_test(NAME simulator_determinism
  COMMAND bash -c "diff <($0 --count 200) <($0 --count 200)" $<TARGET_FILE:sigedge-simulator>)
