find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

lockstep_add_library(lockstep_wire_up_benchmark lockstep_launcher lockstep_load lockstep_ptycho_stages CLI11::CLI11
                     nlohmann_json::nlohmann_json)
# CLI11 and nlohmann/json take several times longer to compile with -O2.
target_compile_options(lockstep_wire_up_benchmark PRIVATE -Og)
