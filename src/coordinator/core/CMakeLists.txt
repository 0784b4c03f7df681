# The leader as a state machine.
find_package(OpenSSL REQUIRED)

lockstep_add_library(lockstep_coordinator_core lockstep_health lockstep_scheduler lockstep_storage_catalog
                     DIRECTORIES gangs jobs membership records)
target_link_libraries(lockstep_coordinator_core PRIVATE OpenSSL::Crypto)
