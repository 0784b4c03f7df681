# Runs in a worker.
lockstep_add_library(lockstep_storage_node lockstep_storage_transfer)
