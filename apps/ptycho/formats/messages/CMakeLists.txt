# Detector and position streams, without their sockets.
pkg_check_modules(MESSAGE_PARSERS REQUIRED IMPORTED_TARGET expat libcbor)
find_package(nlohmann_json REQUIRED)
lockstep_add_library(lockstep_ptycho_messages lockstep_ptycho_formats PkgConfig::MESSAGE_PARSERS
                     nlohmann_json::nlohmann_json)
