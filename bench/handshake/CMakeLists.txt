if(SIGEDGE_BUILD_TESTS)
  add_executable(handshake_generator handshake_generator.cc)
  target_link_libraries(handshake_generator PRIVATE sigedge_client)
endif()
