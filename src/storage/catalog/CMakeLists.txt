# Runs in the coordinator, and performs no I/O.
lockstep_add_library(lockstep_storage_catalog lockstep_metadata lockstep_storage_format)
