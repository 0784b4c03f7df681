# Every worker holds a copy of this program and executes it at wire-up, so it links no HDF5, ZeroMQ or client.
lockstep_add_program(lockstep-ptycho-solver lockstep_ptycho_stages lockstep_ptycho_solver lockstep_runtime)
