# The programs of `lockstep bench`. No library outside this directory links them.
lockstep_add_subdirectories(collectives/harness load scan wire_up */program)

if(LOCKSTEP_BUILD_TESTS)
  lockstep_add_subdirectories(beamlines collectives frames launch recovery scheduling solver storage)
endif()
