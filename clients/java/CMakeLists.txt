# Part of the project in src/client/portable, with -DSIGEDGE_BUILD_JAVA=ON.
find_package(Java REQUIRED COMPONENTS Development)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac_path)
cmake_path(SET JAVA_HOME NORMALIZE ${javac_path}/../..)
find_package(JNI REQUIRED OPTIONAL_COMPONENTS JVM)
add_library(sigedge_jni SHARED segment_size.c sigedge_jni.c)
target_link_libraries(sigedge_jni PRIVATE sigedge_session JNI::JNI)

include(UseJava)
set(CMAKE_JAVA_COMPILE_FLAGS --release 8 -Xlint:all -Werror)
file(GLOB sources CONFIGURE_DEPENDS src/org/sigedge/*.java)
add_jar(sigedge ${sources})
add_jar(bridge examples/Bridge.java INCLUDE_JARS sigedge)
