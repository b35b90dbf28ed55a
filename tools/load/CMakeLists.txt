find_package(CLI11 REQUIRED)

add_sigedge_library(load
  SUBDIRECTORIES calls faults generator handshakes listeners network phones run scenario traffic
  PUBLIC sigedge_checker sigedge_client sigedge_cluster sigedge_fault_model sigedge_net sigedge_sip
    OpenSSL::SSL
  PRIVATE sigedge_service sigedge_store)
# Its many small files include the same large headers.
set_target_properties(sigedge_load PROPERTIES UNITY_BUILD ON)

add_executable(sigedge-load main.cc)
target_link_libraries(sigedge-load PRIVATE sigedge_load CLI11::CLI11)
# The command-line parser runs once, and compiles twice as fast unoptimized.
target_compile_options(sigedge-load PRIVATE -O0)

add_library(sigedge-clock-offset MODULE preload/clock_offset.c)
set_target_properties(sigedge-clock-offset PROPERTIES
  PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_dependencies(sigedge-load sigedge-clock-offset)
