# Everything that users run: the programs and the Python package.
add_custom_target(lockstep_products)

# Adds each directory that matches one of the glob patterns and has a CMakeLists.txt.
function(lockstep_add_subdirectories)
  foreach(pattern IN LISTS ARGN)
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file IN LISTS list_files)
      cmake_path(GET list_file PARENT_PATH directory)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()

# Builds the .cpp files of the current directory and of its DIRECTORIES as the library `name`, linked to the
# arguments before that keyword.
function(lockstep_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" DIRECTORIES)
  list(TRANSFORM arg_DIRECTORIES APPEND /*.cpp)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp ${arg_DIRECTORIES})
  add_library(${name} STATIC ${sources})
  target_link_libraries(${name} PUBLIC ${arg_UNPARSED_ARGUMENTS})
endfunction()

# Builds the .cpp files of the current directory as the installed program `name`.
function(lockstep_add_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
  add_dependencies(lockstep_products ${name})
  install(TARGETS ${name} COMPONENT programs)
endfunction()

# Builds the .cpp files of the current directory as the GoogleTest program `name`.
# With SHARD_COUNT N, CTest runs it as N concurrent parts.
function(lockstep_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" SHARD_COUNT "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  # Optimizing GoogleTest's macro expansions takes longer than running the tests.
  target_compile_options(${name} PRIVATE -Og)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${arg_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  if(NOT arg_SHARD_COUNT)
    set(arg_SHARD_COUNT 1)
  endif()
  math(EXPR last_shard_index "${arg_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_shard_index})
    add_test(NAME ${name}.${index} COMMAND ${name})
    set_tests_properties(${name}.${index} PROPERTIES TIMEOUT 600 ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${arg_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Fails the configuration if `target` links `dependency`, directly or through other libraries.
function(lockstep_forbid_dependency target dependency)
  get_target_property(libraries ${target} LINK_LIBRARIES)
  if(dependency IN_LIST libraries)
    message(FATAL_ERROR "${target} must not link ${dependency}")
  endif()
  list(FILTER libraries INCLUDE REGEX ^lockstep_)
  foreach(library IN LISTS libraries)
    lockstep_forbid_dependency(${library} ${dependency})
  endforeach()
endfunction()
