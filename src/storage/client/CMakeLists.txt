# Runs in a client.
lockstep_add_library(lockstep_storage_client lockstep_storage_transfer)
