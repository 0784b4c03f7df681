# The peers of `lockstep bench collectives`.
foreach(library ompi-c mpich)
  pkg_check_modules(${library} IMPORTED_TARGET ${library})
  if(${library}_FOUND)
    string(REPLACE ompi-c openmpi name ${library}_collectives)
    add_executable(${name} mpi_collectives.cpp)
    target_compile_definitions(${name} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
    target_link_libraries(${name} PRIVATE lockstep_collective_harness PkgConfig::${library})
  endif()
endforeach()

find_library(GLOO_LIBRARY gloo)
if(GLOO_LIBRARY)
  add_executable(gloo_collectives gloo_collectives.cpp)
  target_link_libraries(gloo_collectives PRIVATE lockstep_collective_harness lockstep_runtime ${GLOO_LIBRARY})
endif()

find_package(nlohmann_json REQUIRED)
add_executable(measure_limits measure_limits.cpp)
target_link_libraries(measure_limits PRIVATE lockstep_client lockstep_net lockstep_runtime
                                             nlohmann_json::nlohmann_json)

foreach(name counted_sums round_exchange)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE lockstep_thread_gang)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
endforeach()
