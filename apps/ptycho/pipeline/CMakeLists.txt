# The services that store each series of a detector and turn it into a job.
pkg_check_modules(ZMQ REQUIRED IMPORTED_TARGET libzmq)

lockstep_add_library(lockstep_ptycho_pipeline lockstep_ptycho_control lockstep_ptycho_gateway
                     lockstep_ptycho_job lockstep_ptycho_positions PkgConfig::ZMQ)
