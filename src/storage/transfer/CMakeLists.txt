# Block reads and writes over the network. Runs in workers and clients.
lockstep_add_library(lockstep_storage_transfer lockstep_health lockstep_net lockstep_storage_format)
