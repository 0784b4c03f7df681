# Block files and the value types that all storage components share.
lockstep_add_library(lockstep_storage_format lockstep_common lockstep_proto)
find_package(OpenSSL REQUIRED)
target_link_libraries(lockstep_storage_format PRIVATE OpenSSL::Crypto)
