# Stored scans and the jobs that reconstruct them.
find_package(nlohmann_json REQUIRED)

lockstep_add_library(lockstep_ptycho_job lockstep_ptycho_stages lockstep_ptycho_files lockstep_launcher
                     nlohmann_json::nlohmann_json)
