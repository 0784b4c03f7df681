# The block codec of stored frames and of the solver's input records.
lockstep_add_library(lockstep_ptycho_sparse lockstep_ptycho_headers)
# Unrolls the loops over vector registers.
target_compile_options(lockstep_ptycho_sparse PRIVATE -O3)
