find_package(nlohmann_json REQUIRED)

lockstep_add_program(lockstep-bench-collectives lockstep_collective_harness lockstep_client lockstep_launcher
                     lockstep_runtime nlohmann_json::nlohmann_json)
