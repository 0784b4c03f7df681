find_package(OpenSSL REQUIRED)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

lockstep_add_library(lockstep_cluster lockstep_net)
target_link_libraries(lockstep_cluster PRIVATE OpenSSL::Crypto PkgConfig::tomlplusplus)
