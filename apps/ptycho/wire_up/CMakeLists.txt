find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# A target of its own, so that the solver's executable does not load the client's shared libraries.
add_library(lockstep_ptycho_wire_up_function STATIC wire_up_function.cpp)
target_link_libraries(lockstep_ptycho_wire_up_function PUBLIC lockstep_ptycho_headers)

add_library(lockstep_ptycho_wire_up STATIC wire_up_benchmark.cpp wire_up_command.cpp)
target_link_libraries(
  lockstep_ptycho_wire_up
  PUBLIC lockstep_ptycho_wire_up_function
  PRIVATE lockstep_launcher lockstep_load CLI11::CLI11 nlohmann_json::nlohmann_json)
# CLI11 and nlohmann/json take several times longer to compile with -O2.
target_compile_options(lockstep_ptycho_wire_up PRIVATE -Og)
