# The input and output of a user's solver, for the extension module lockstep._ptycho.
lockstep_add_library(lockstep_ptycho_user_solver lockstep_ptycho_solver)
