pkg_check_modules(pmix REQUIRED IMPORTED_TARGET pmix)

lockstep_add_program(lockstep-pmix-server lockstep_common lockstep_proto PkgConfig::pmix)
