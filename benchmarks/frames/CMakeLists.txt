add_executable(frame_benchmark frame_benchmark.cpp)
target_link_libraries(frame_benchmark PRIVATE lockstep_ptycho_filter lockstep_ptycho_messages
                                              lockstep_ptycho_simulation ${CMAKE_DL_LIBS})
