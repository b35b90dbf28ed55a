# Defines the static library sigedge_<name> from the current directory's sources, except main.cc,
# and those of its SUBDIRECTORIES. PUBLIC and PRIVATE are passed to target_link_libraries.
function(add_sigedge_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SUBDIRECTORIES;PUBLIC;PRIVATE")
  list(TRANSFORM argument_SUBDIRECTORIES APPEND /*.cc OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${patterns})
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(sigedge_${name} STATIC ${sources})
  target_include_directories(sigedge_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(sigedge_${name} PUBLIC ${argument_PUBLIC} PRIVATE ${argument_PRIVATE})
endfunction()
