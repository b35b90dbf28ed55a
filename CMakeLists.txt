cmake_minimum_required(VERSION 3.25)
project(sigedge VERSION 0.5.0 LANGUAGES C CXX)

option(SIGEDGE_BUILD_TESTS "Build the unit tests and the simulator" ON)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fstack-protector-strong)
# Bounds checks in std::span, std::array and std::vector stay on in release builds.
add_compile_definitions(_GLIBCXX_ASSERTIONS)

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

include(GNUInstallDirs)
include(cmake/targets.cmake)

# In dependency order: a directory includes only those before it.
foreach(directory
    src/base src/crypto src/protocol src/messaging src/sip src/net src/service src/sip_transport
    src/trunk src/control
    src/store src/client src/proxy src/gateway src/listener src/agent src/cluster src/cli
    tools/checker tools/fault_model tools/load
    bench/data_path bench/handshake bench/peers bench/store deploy)
  add_subdirectory(${directory})
endforeach()

# The client library uses its application's allocator, and a sanitizer has its own.
if(NOT CMAKE_BUILD_TYPE STREQUAL Sanitizer)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(sigedge PRIVATE PkgConfig::jemalloc)
  target_link_libraries(sigedge-load PRIVATE PkgConfig::jemalloc)
endif()

if(SIGEDGE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests/unit)
  add_subdirectory(tests/simulator)
  add_subdirectory(tests/fuzz)
endif()
