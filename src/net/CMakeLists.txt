find_package(OpenSSL REQUIRED)

lockstep_add_library(lockstep_net lockstep_common lockstep_proto)
target_link_libraries(lockstep_net PRIVATE OpenSSL::SSL OpenSSL::Crypto)
