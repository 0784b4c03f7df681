find_package(nlohmann_json REQUIRED)

lockstep_add_program(lockstep-bench-schedule lockstep_load lockstep_runtime nlohmann_json::nlohmann_json)
