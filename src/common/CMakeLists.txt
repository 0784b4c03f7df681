find_package(spdlog REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

lockstep_add_library(lockstep_common lockstep_api Threads::Threads)
# Debian's libspdlog.so exports functions of an older fmt, which replace those of libfmt. Their {:?} aborts the
# process on a string that ends in an incomplete UTF-8 sequence.
target_link_libraries(lockstep_common PRIVATE spdlog::spdlog_header_only PkgConfig::isal)
target_include_directories(lockstep_common PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
