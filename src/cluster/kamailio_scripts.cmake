# Compiles deploy/kamailio into sigedge_cluster, so that a plan needs no installed file.
file(GLOB script_paths CONFIGURE_DEPENDS
  ${PROJECT_SOURCE_DIR}/deploy/kamailio/*.cfg ${PROJECT_SOURCE_DIR}/deploy/kamailio/*.conf
  ${PROJECT_SOURCE_DIR}/deploy/kamailio/*.sh)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script_paths})
foreach(script_path ${script_paths})
  cmake_path(GET script_path FILENAME script_name)
  file(READ ${script_path} script_text)
  string(APPEND script_entries "    {\"${script_name}\", R\"script(${script_text})script\"},\n")
endforeach()
configure_file(kamailio_scripts.h.in generated/kamailio_scripts.h @ONLY)
set_source_files_properties(plan/core_files.cc PROPERTIES
  INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR}/generated)
