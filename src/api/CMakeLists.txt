# The value types of include/lockstep/, on which every other target depends.
lockstep_add_library(lockstep_api fmt::fmt)
target_include_directories(lockstep_api PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
