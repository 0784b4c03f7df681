lockstep_add_program(lockstep-ptycho lockstep_ptycho_command)
target_compile_options(lockstep-ptycho PRIVATE -Og)
