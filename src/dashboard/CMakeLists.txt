find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

# The page's files are compiled into the program.
file(GLOB asset_paths CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_paths})
foreach(asset_path IN LISTS asset_paths)
  cmake_path(GET asset_path FILENAME asset_name)
  file(READ ${asset_path} asset_content)
  string(APPEND asset_entries "{\"${asset_name}\", R\"asset(${asset_content})asset\"},\n")
endforeach()
configure_file(assets.cpp.in assets.cpp @ONLY)

lockstep_add_library(lockstep_dashboard lockstep_coordinator_core lockstep_net)
target_sources(lockstep_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cpp)
target_link_libraries(lockstep_dashboard PRIVATE nlohmann_json::nlohmann_json PkgConfig::httplib OpenSSL::Crypto)
