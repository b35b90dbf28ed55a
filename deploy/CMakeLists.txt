# The systemd units, and the Debian packages that scripts/package builds.

function(add_systemd_unit role description command settings)
  set(unit ${CMAKE_CURRENT_BINARY_DIR}/sigedge-${role}@.service)
  configure_file(systemd/sigedge.service.in ${unit} @ONLY)
  install(FILES ${unit} DESTINATION lib/systemd/system COMPONENT server)
endfunction()

foreach(role proxy store gateway listener)
  add_systemd_unit(${role} ${role} "${role} --config /etc/sigedge/config/${role}-%i.toml"
    "ExecReload=/bin/kill -HUP $MAINPID
# This reports files with which the node would not start. The node itself judges the reload.
ExecReload=/usr/bin/sigedge ${role} --config /etc/sigedge/config/${role}-%i.toml --check
WatchdogSec=60")
endforeach()
add_systemd_unit(control "etcd member"
  "cluster exec control:%i --dir /etc/sigedge --etcd-credential %t/sigedge-control-%i/etcd.pem"
  "RuntimeDirectory=sigedge-control-%i
RuntimeDirectoryMode=0700
ExecStartPre=/usr/libexec/sigedge/copy-etcd-credential /etc/sigedge/credentials/control-%i
ExecReload=/usr/libexec/sigedge/copy-etcd-credential /etc/sigedge/credentials/control-%i")

install(PROGRAMS systemd/assign-credentials systemd/copy-etcd-credential
        DESTINATION libexec/sigedge COMPONENT server)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME sigedge.conf COMPONENT server)
install(FILES systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME sigedge.conf COMPONENT server)
install(FILES systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 00-sigedge.conf COMPONENT server)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC COMPONENT server)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${PROJECT_SOURCE_DIR}/README.md TYPE DOC
        COMPONENT server)
install(DIRECTORY grafana prometheus wireshark DESTINATION ${CMAKE_INSTALL_DATADIR}/sigedge
        COMPONENT server)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The sigedge project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "secure SIP edge proxies whose flows survive a proxy's failure")
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_ALL server library development python)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME sigedge)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The proxy, store, gateway, listener and agent, and the operator's commands.")
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION net)
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS procps)
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libsigedge0)
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The client library for phone applications.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libsigedge-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The client library's header, pkg-config and CMake files.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS "libsigedge0 (= ${PROJECT_VERSION})")

set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-sigedge)
set(CPACK_DEBIAN_PYTHON_DESCRIPTION "The client library's asyncio binding.")
set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "python3 (>= 3.11), libsigedge0 (= ${PROJECT_VERSION})")

include(CPack)
