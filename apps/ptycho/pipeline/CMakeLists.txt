# The services that store each series of a detector and turn it into a job.
find_package(nlohmann_json REQUIRED)
pkg_check_modules(ZMQ REQUIRED IMPORTED_TARGET libzmq)

lockstep_add_library(lockstep_ptycho_pipeline lockstep_ptycho_job lockstep_ptycho_messages
                     lockstep_ptycho_positions PkgConfig::ZMQ nlohmann_json::nlohmann_json)
