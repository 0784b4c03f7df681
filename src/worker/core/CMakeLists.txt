# The worker as state machines.
lockstep_add_library(lockstep_worker_core lockstep_health)
