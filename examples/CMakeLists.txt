# Builds as part of sigedge, or by itself against an installed libsigedge.
cmake_minimum_required(VERSION 3.25)
project(sigedge_examples LANGUAGES C)

if(PROJECT_IS_TOP_LEVEL)
  find_package(sigedge REQUIRED)
endif()

add_executable(sip_ping sip_ping.c)
target_link_libraries(sip_ping PRIVATE sigedge::sigedge)

add_executable(session_bridge session_bridge.c)
target_link_libraries(session_bridge PRIVATE sigedge::sigedge)
