find_package(CLI11 REQUIRED)

add_executable(bench-storage gang_benchmark.cpp interface_benchmark.cpp main.cpp repair_benchmark.cpp
               shuffle_benchmark.cpp stream_benchmark.cpp workload.cpp)
target_link_libraries(bench-storage PRIVATE lockstep_launcher lockstep_runtime CLI11::CLI11)
add_dependencies(bench-storage lockstep)

add_executable(bench-catalog catalog_benchmark.cpp)
target_link_libraries(bench-catalog PRIVATE lockstep_coordinator_server CLI11::CLI11)
