lockstep_add_test(client_test lockstep_client lockstep_launcher)
add_dependencies(client_test lockstep)
target_compile_definitions(client_test PRIVATE LOCKSTEP_EXECUTABLE="$<TARGET_FILE:lockstep>")
