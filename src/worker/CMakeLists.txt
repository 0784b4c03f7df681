lockstep_add_library(lockstep_worker lockstep_cluster lockstep_process lockstep_rendezvous lockstep_status_page
                     lockstep_storage)
add_dependencies(lockstep_worker lockstep-pmix-server)
