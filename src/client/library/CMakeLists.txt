# libsigedge, the shared library with the C API of include/sigedge/sigedge.h.
add_library(libsigedge SHARED c_api.cc conversions.cc failure_guard.cc process_ownership.cc
  session_api.cc ${PROJECT_SOURCE_DIR}/src/crypto/hash_backends/openssl.cc)
add_library(sigedge::sigedge ALIAS libsigedge)
set_target_properties(libsigedge PROPERTIES
  OUTPUT_NAME sigedge
  EXPORT_NAME sigedge
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(libsigedge PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_definitions(libsigedge PRIVATE SIGEDGE_VERSION="${PROJECT_VERSION}")
target_link_libraries(libsigedge PRIVATE sigedge_client absl::strings OpenSSL::Crypto)
# nodelete keeps the code mapped after dlclose, because a DNS lookup may still be running.
target_link_options(libsigedge PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  LINKER:--as-needed,--no-undefined,-z,nodelete)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(sigedge-config-version.cmake COMPATIBILITY SameMajorVersion)
file(RELATIVE_PATH prefix_from_pkgconfig /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
configure_file(sigedge.pc.in sigedge.pc @ONLY)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/sigedge)
install(TARGETS libsigedge EXPORT sigedge-config
  LIBRARY COMPONENT library NAMELINK_COMPONENT development)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE COMPONENT development)
install(EXPORT sigedge-config NAMESPACE sigedge::
  DESTINATION ${package_directory} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/sigedge-config-version.cmake
  DESTINATION ${package_directory} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/sigedge.pc
  DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients/python/sigedge DESTINATION lib/python3/dist-packages
  COMPONENT python EXCLUDE_FROM_ALL REGEX "__pycache__|libsigedge" EXCLUDE)

add_subdirectory(${PROJECT_SOURCE_DIR}/examples ${PROJECT_BINARY_DIR}/examples)

# The library takes only some object files of these, so a unity build must not merge them.
set_target_properties(
  sigedge_base sigedge_client sigedge_crypto sigedge_net sigedge_protocol sigedge_sip
  PROPERTIES UNITY_BUILD_BATCH_SIZE 1)
