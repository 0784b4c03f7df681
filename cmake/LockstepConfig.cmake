# Defines Lockstep::client, Lockstep::launcher, Lockstep::runtime and Lockstep::shuffle.
include(CMakeFindDependencyMacro)

foreach(package fmt nlohmann_json OpenSSL PkgConfig Protobuf spdlog Threads)
  find_dependency(${package})
endforeach()
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

include(${CMAKE_CURRENT_LIST_DIR}/LockstepLibraries.cmake)
