find_package(CLI11 REQUIRED)

add_executable(bench-recovery main.cpp large_state_gang.cpp)
target_link_libraries(bench-recovery PRIVATE lockstep_launcher lockstep_runtime CLI11::CLI11)
add_dependencies(bench-recovery lockstep)
