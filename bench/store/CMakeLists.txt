find_package(CLI11 REQUIRED)

add_executable(store_benchmark EXCLUDE_FROM_ALL data_set.cc load_client.cc main.cc region_link.cc)
target_link_libraries(store_benchmark
  PRIVATE sigedge_checker sigedge_cluster sigedge_store CLI11::CLI11)
