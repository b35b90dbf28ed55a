# Each subdirectory <name> holds the tests of the library sigedge_<name>, and builds <name>_test.
find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM entries CMakeLists.txt)
foreach(name ${entries})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cc)
  add_executable(${name}_test ${sources})
  # Test bodies compile twice as fast unoptimized; the code under test keeps its flags.
  target_compile_options(${name}_test PRIVATE -O0)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE sigedge_${name} GTest::gmock_main rapidcheck)
  add_test(NAME ${name}_test COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()

# These tests run both ends of a flow or a trunk.
target_link_libraries(gateway_test PRIVATE sigedge_proxy)
target_link_libraries(trunk_test PRIVATE sigedge_proxy)
target_link_libraries(load_test PRIVATE sigedge_proxy)
target_link_libraries(proxy_test PRIVATE sigedge_client sigedge_cluster)

target_link_libraries(client_test PRIVATE sigedge_fault_model)
target_link_libraries(proxy_test PRIVATE sigedge_fault_model)
