add_subdirectory(model)

add_executable(run_simulation runner/main.cpp)
target_link_libraries(run_simulation PRIVATE lockstep_simulation)
set_target_properties(run_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

lockstep_add_test(simulation_test lockstep_simulation SHARD_COUNT 3)
