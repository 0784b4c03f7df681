# The task stages between a stored scan and the solver.
lockstep_add_library(lockstep_ptycho_stages lockstep_ptycho_filter)
