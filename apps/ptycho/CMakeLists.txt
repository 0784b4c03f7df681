# The ptychography application. It uses the engine only through include/lockstep/.
# Its headers are included as "ptycho/<directory>/<name>.h".
add_library(lockstep_ptycho_headers INTERFACE)
target_include_directories(lockstep_ptycho_headers INTERFACE ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(lockstep_ptycho_headers INTERFACE lockstep_api)

lockstep_add_subdirectories(*)
