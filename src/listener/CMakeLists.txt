find_library(WSLAY_LIBRARY wslay REQUIRED)

    add_sigedge_library(listener PUBLIC sigedge_messaging sigedge_proxy sigedge_sip_transport
                            OpenSSL::SSL PRIVATE absl::strings ${WSLAY_LIBRARY})
