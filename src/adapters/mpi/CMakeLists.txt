# It is preloaded into any program, so it must not load a libstdc++ before that of the program's environment.
lockstep_add_adapter(lockstep_mpi MODULE)
target_include_directories(lockstep_mpi PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(lockstep_mpi PRIVATE ${CMAKE_DL_LIBS} -static-libstdc++ -static-libgcc)
add_dependencies(lockstep_mpi lockstep_rank)
