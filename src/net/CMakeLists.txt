find_package(OpenSSL REQUIRED)

lockstep_add_library(lockstep_net lockstep_common)
target_link_libraries(lockstep_net PRIVATE OpenSSL::SSL OpenSSL::Crypto)
