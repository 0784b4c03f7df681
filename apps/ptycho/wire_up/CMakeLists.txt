find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

lockstep_add_library(lockstep_ptycho_wire_up lockstep_ptycho_headers)
target_link_libraries(lockstep_ptycho_wire_up PRIVATE lockstep_launcher lockstep_load CLI11::CLI11
                                                      nlohmann_json::nlohmann_json)
# CLI11 and nlohmann/json take several times longer to compile with -O2.
target_compile_options(lockstep_ptycho_wire_up PRIVATE -Og)
