# Defines the static library sigedge_<name> from the current directory's sources, except main.cc.
# The remaining arguments are passed to target_link_libraries.
function(add_sigedge_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(sigedge_${name} STATIC ${sources})
  target_include_directories(sigedge_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(sigedge_${name} ${ARGN})
endfunction()
