# Stored scans and the jobs that reconstruct them.
lockstep_add_library(lockstep_ptycho_job lockstep_ptycho_stages lockstep_ptycho_files lockstep_launcher)
