find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

lockstep_add_library(lockstep_metadata lockstep_common)
target_link_libraries(lockstep_metadata PRIVATE nlohmann_json::nlohmann_json PkgConfig::httplib OpenSSL::SSL
                                                OpenSSL::Crypto)
