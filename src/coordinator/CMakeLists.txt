lockstep_add_library(lockstep_coordinator lockstep_cluster lockstep_dashboard lockstep_metadata lockstep_net
                     lockstep_proto lockstep_scheduler lockstep_storage)
