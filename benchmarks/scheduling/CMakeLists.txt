add_executable(bench-backfill-policies backfill_policies.cpp)
target_link_libraries(bench-backfill-policies PRIVATE lockstep_load lockstep_scheduler)

add_executable(bench-simulated-coordinator simulated_coordinator_load.cpp)
target_link_libraries(bench-simulated-coordinator PRIVATE lockstep_simulation)

add_executable(bench-cluster-scenarios cluster_scenarios.cpp)
target_link_libraries(bench-cluster-scenarios PRIVATE lockstep_load lockstep_runtime)

add_executable(bench-leader-steps instant_worker.cpp leader_steps.cpp)
target_link_libraries(bench-leader-steps PRIVATE lockstep_coordinator_core)
