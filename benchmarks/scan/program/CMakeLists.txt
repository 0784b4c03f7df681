lockstep_add_program(lockstep-bench-scan lockstep_ptycho_command lockstep_scan_benchmark
                     lockstep_wire_up_benchmark)
target_compile_options(lockstep-bench-scan PRIVATE -Og)
