# Sends simulated or recorded scans as a detector does.
lockstep_add_library(lockstep_ptycho_detector lockstep_ptycho_pipeline lockstep_ptycho_simulation)
