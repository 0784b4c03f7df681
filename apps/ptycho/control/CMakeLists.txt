# The decisions of a pipeline's controller and gateways. Performs no I/O.
find_package(nlohmann_json REQUIRED)

lockstep_add_library(lockstep_ptycho_control lockstep_ptycho_formats nlohmann_json::nlohmann_json)
