lockstep_add_library(lockstep_worker_server lockstep_cluster lockstep_health_driver lockstep_process
                     lockstep_status_page lockstep_storage_node lockstep_worker_core)
add_dependencies(lockstep_worker_server lockstep-cleanup lockstep-pmix-server)
