find_package(nlohmann_json REQUIRED)
file(GLOB workload_sources CONFIGURE_DEPENDS workload/*.cpp)
add_executable(lockstep-fault-workload ${workload_sources})
target_include_directories(lockstep-fault-workload PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(lockstep-fault-workload PRIVATE lockstep_client lockstep_runtime
                                                      nlohmann_json::nlohmann_json)

add_executable(lockstep-stream-workload stream_workload/main.cpp)
target_link_libraries(lockstep-stream-workload PRIVATE lockstep_client lockstep_runtime)

add_library(disk_faults MODULE disk_fault_library.cpp)
target_compile_options(disk_faults PRIVATE -U_FORTIFY_SOURCE)
set_target_properties(disk_faults PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin CXX_VISIBILITY_PRESET default)

add_library(defective_core MODULE defective_core_library.cpp)
set_target_properties(defective_core PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin CXX_VISIBILITY_PRESET default)
