# libsigedge_session: the sigedge_session_* functions alone, for any platform with OpenSSL 3, Abseil
# and fmt's headers. It is a project of its own, because the rest of sigedge needs Linux.
cmake_minimum_required(VERSION 3.25)
cmake_path(SET root NORMALIZE ${CMAKE_CURRENT_SOURCE_DIR}/../../..)
file(STRINGS ${root}/CMakeLists.txt project_line REGEX "^project")
string(REGEX MATCH "[0-9]+\\.[0-9.]+" version ${project_line})
project(sigedge_session VERSION ${version} LANGUAGES C CXX)

set(ABSEIL_SOURCE_DIRECTORY "" CACHE PATH "Builds Abseil from here instead of finding it")
option(SIGEDGE_BUILD_JAVA "Build the Java binding" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_UNITY_BUILD ON)

find_package(OpenSSL 3 REQUIRED)
find_path(FMT_INCLUDE_DIRECTORY fmt/core.h REQUIRED)
if(ABSEIL_SOURCE_DIRECTORY)
  set(ABSL_PROPAGATE_CXX_STD ON)
  add_subdirectory(${ABSEIL_SOURCE_DIRECTORY} abseil EXCLUDE_FROM_ALL SYSTEM)
  # Their files reuse private names.
  set_target_properties(absl_strings absl_time absl_time_zone PROPERTIES UNITY_BUILD OFF)
else()
  find_package(absl REQUIRED)
endif()

set(sources
  base/bytes base/fair_pool base/phone_uri base/quote base/socket_address
  crypto/key_ring crypto/system_random crypto/aead_backends/openssl crypto/hash_backends/openssl
  protocol/identifiers protocol/routing/route_list protocol/wire/datagram protocol/wire/frames
  protocol/wire/handshake_messages protocol/wire/renewal_proof protocol/wire/tls_framing
  messaging/message_receiver messaging/message_sender
  sip/message/dialog_reference sip/message/message sip/message/message_editor sip/message/privacy
  sip/message/request_priority sip/message/response sip/message/syntax sip/phone/call_isolator
  sip/phone/private_calls sip/phone/registration_renewer sip/phone/request_filter
  sip/phone/request_repeater sip/phone/ringing_monitor sip/transaction/transaction_messages
  net/certificate net/external_key net/signing_task net/tls_context net/tls_session
  client/client client/flow client/flow_clock client/flow_resumption client/nat64 client/saved_flow
  client/session client/stream_codec client/handshake/authority_digest
  client/handshake/certificate_expiry client/handshake/handshake client/handshake/home_selector
  client/library/conversions client/library/failure_guard client/library/session_api
  client/routes/adaptive_interval client/routes/cell_selector client/routes/path_carrier
  client/routes/path_model client/routes/path_ranking client/routes/path_search
  client/routes/route_table)
if(WIN32)
  list(APPEND sources client/portable/windows_process_ownership)
else()
  list(APPEND sources client/library/process_ownership)
endif()
list(TRANSFORM sources REPLACE ".+" "${root}/src/\\0.cc")

add_library(sigedge_session SHARED ${sources})
set_target_properties(sigedge_session PROPERTIES UNITY_BUILD_BATCH_SIZE 0)
target_include_directories(sigedge_session
  PUBLIC ${root}/include PRIVATE ${root}/src ${FMT_INCLUDE_DIRECTORY})
target_compile_definitions(sigedge_session PRIVATE
  FMT_HEADER_ONLY SIGEDGE_BUILDING_LIBRARY SIGEDGE_VERSION="${version}" _GLIBCXX_ASSERTIONS)
target_compile_options(sigedge_session PRIVATE
  -Wall -Wno-psabi -Wno-subobject-linkage -fstack-protector-strong)
target_link_libraries(sigedge_session PRIVATE OpenSSL::SSL absl::flat_hash_map absl::strings)
if(WIN32)
  # The macros of winsock2.h must not reach the other files.
  set_source_files_properties(${root}/src/base/socket_address.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  target_compile_options(sigedge_session PRIVATE -include client/portable/windows_libc.h)
  target_link_options(sigedge_session PRIVATE -static -fstack-protector-strong)
  target_link_libraries(sigedge_session PUBLIC ws2_32)
endif()

add_executable(session_bridge ${root}/examples/session_bridge.c)
target_link_libraries(session_bridge PRIVATE sigedge_session)

if(SIGEDGE_BUILD_JAVA)
  add_subdirectory(${root}/clients/java java)
endif()
