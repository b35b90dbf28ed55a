# Compiles deploy/kamailio into sigedge_cluster, so that a plan needs no installed file.
foreach(name kamailio gateways)
  set(script_path ${PROJECT_SOURCE_DIR}/deploy/kamailio/${name}.cfg)
  file(READ ${script_path} ${name}_script)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script_path})
endforeach()
configure_file(kamailio_scripts.h.in generated/kamailio_scripts.h @ONLY)
set_source_files_properties(core_files.cc PROPERTIES
  INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR}/generated)
