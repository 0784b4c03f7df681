lockstep_add_library(lockstep_coordinator_server lockstep_cluster lockstep_coordinator_core lockstep_dashboard
                     lockstep_net)
