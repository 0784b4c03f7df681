lockstep_add_library(lockstep_process lockstep_net)
# The first comment of this source file gives the reason.
set_source_files_properties(child_startup.cpp PROPERTIES COMPILE_OPTIONS "-fno-sanitize=all;-fno-builtin;-fno-plt")
