# Failure detection as state machines. The I/O is in driver/.
lockstep_add_library(lockstep_health lockstep_common lockstep_proto)
lockstep_add_subdirectories(*)
