# Builds the .cpp files of the current directory as the installed library `name`, which is of `type`.
function(lockstep_add_adapter name type)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(${name} ${type} ${sources})
  # Only the C functions are exported, so that no symbol collides with one of the program.
  target_link_options(${name} PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
  add_dependencies(lockstep_products ${name})
  install(TARGETS ${name} DESTINATION lib COMPONENT programs)
endfunction()

lockstep_add_subdirectories(*)
