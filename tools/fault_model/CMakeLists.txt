# What the simulator and sigedge-load share to inject faults.
add_library(sigedge_fault_model INTERFACE)
target_include_directories(sigedge_fault_model INTERFACE ${PROJECT_SOURCE_DIR}/tools)
