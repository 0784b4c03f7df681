find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

lockstep_add_library(lockstep_ptycho_command lockstep_ptycho_detector lockstep_runtime
                     CLI11::CLI11 nlohmann_json::nlohmann_json PkgConfig::tomlplusplus)
# CLI11 and nlohmann/json take several times longer to compile with -O2, and run once for each command.
target_compile_options(lockstep_ptycho_command PRIVATE -Og)
