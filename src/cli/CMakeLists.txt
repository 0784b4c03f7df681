find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

lockstep_add_program(lockstep lockstep_launcher lockstep_coordinator_server lockstep_worker_server CLI11::CLI11
                     nlohmann_json::nlohmann_json)
target_compile_definitions(lockstep PRIVATE LOCKSTEP_VERSION="${PROJECT_VERSION}")
# CLI11 and nlohmann/json take several times longer to compile with -O2, and run once for each command.
target_compile_options(lockstep PRIVATE -Og)
