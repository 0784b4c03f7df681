# `lockstep bench beamlines` (docs/performance/beamlines.md).
lockstep_add_program(lockstep-bench-beamlines lockstep_ptycho_command lockstep_scan_benchmark)
target_compile_options(lockstep-bench-beamlines PRIVATE -Og)
