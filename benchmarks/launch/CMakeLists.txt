add_executable(bench-abort-times abort_times.cpp)
target_link_libraries(bench-abort-times PRIVATE lockstep_load lockstep_runtime)

add_executable(bench-endpoint-exchange endpoint_exchange.cpp)
target_link_libraries(bench-endpoint-exchange PRIVATE lockstep_client lockstep_wire_up_benchmark lockstep_runtime)
