# The part of a detector gateway that needs no cluster: the detector's connection and the spool.
lockstep_add_library(lockstep_ptycho_gateway lockstep_ptycho_messages lockstep_ptycho_stages)
