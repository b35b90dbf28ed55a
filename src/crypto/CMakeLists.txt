find_library(NETTLE_LIBRARY nettle REQUIRED)
add_sigedge_library(crypto PUBLIC sigedge_base PRIVATE OpenSSL::Crypto ${NETTLE_LIBRARY})

function(add_aead_backend name)
  add_library(sigedge_aead_${name} STATIC aead_backends/${name}.cc)
  target_link_libraries(sigedge_aead_${name} PRIVATE sigedge_base OpenSSL::Crypto ${ARGN})
endfunction()

# Programs on x86-64 use intel-ipsec-mb (journal/0012-data-path-cost.md). The shared client library
# always uses OpenSSL, so that applications need no further dependency.
add_aead_backend(openssl)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  add_aead_backend(ipsec_mb ${IPSEC_MB_LIBRARY})
  set(backend $<IF:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>,openssl,ipsec_mb>)
else()
  set(backend openssl)
endif()
target_link_libraries(sigedge_crypto INTERFACE sigedge_aead_${backend})
