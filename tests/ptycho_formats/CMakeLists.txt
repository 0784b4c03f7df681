pkg_check_modules(ZMQ REQUIRED IMPORTED_TARGET libzmq)
lockstep_add_test(ptycho_formats_test lockstep_ptycho_files lockstep_ptycho_stages lockstep_ptycho_positions
                  lockstep_ptycho_simulation PkgConfig::ZMQ)
