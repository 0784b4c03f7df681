find_package(nlohmann_json REQUIRED)
file(GLOB workload_sources CONFIGURE_DEPENDS workload/*.cpp)
add_executable(lockstep-fault-workload ${workload_sources})
target_include_directories(lockstep-fault-workload PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(lockstep-fault-workload PRIVATE lockstep_client lockstep_runtime
                                                      nlohmann_json::nlohmann_json)
