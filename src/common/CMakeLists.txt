find_package(spdlog REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

lockstep_add_library(lockstep_common lockstep_api Threads::Threads)
target_link_libraries(lockstep_common PRIVATE spdlog::spdlog PkgConfig::isal)
target_include_directories(lockstep_common PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
