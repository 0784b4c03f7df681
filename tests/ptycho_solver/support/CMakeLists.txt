# Runs the solver without a cluster, for its tests and benchmarks.
lockstep_add_library(lockstep_ptycho_solver_support lockstep_ptycho_solver lockstep_ptycho_simulation
                     lockstep_common lockstep_runtime)
target_include_directories(lockstep_ptycho_solver_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
