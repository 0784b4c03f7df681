lockstep_add_library(lockstep_load lockstep_api lockstep_client Threads::Threads)
target_include_directories(lockstep_load PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
