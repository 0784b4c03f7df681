# What the solver stage reads and writes. Filter tasks and clients link this without the solver.
lockstep_add_library(lockstep_ptycho_records lockstep_ptycho_sparse)
