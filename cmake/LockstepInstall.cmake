# Installation of the headers and libraries for find_package(Lockstep), and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# Adds `target` and the project's libraries that it links to the export set.
function(lockstep_export_library target)
  string(REPLACE lockstep_ "" name ${target})
  if(NOT TARGET ${target} OR TARGET Lockstep::${name})
    return()
  endif()
  add_library(Lockstep::${name} ALIAS ${target})
  set_target_properties(${target} PROPERTIES EXPORT_NAME ${name})
  install(TARGETS ${target} EXPORT LockstepLibraries COMPONENT development INCLUDES DESTINATION include)
  get_target_property(libraries ${target} LINK_LIBRARIES)
  list(FILTER libraries INCLUDE REGEX ^lockstep_)
  foreach(library IN LISTS libraries)
    lockstep_export_library(${library})
  endforeach()
endfunction()

target_compile_features(lockstep_api INTERFACE cxx_std_20)
foreach(name client launcher runtime shuffle)
  lockstep_export_library(lockstep_${name})
endforeach()

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Lockstep)
write_basic_package_version_file(LockstepConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(DIRECTORY include/lockstep TYPE INCLUDE COMPONENT development)
install(EXPORT LockstepLibraries NAMESPACE Lockstep:: DESTINATION ${config_directory} COMPONENT development)
install(FILES cmake/LockstepConfig.cmake ${PROJECT_BINARY_DIR}/LockstepConfigVersion.cmake
        DESTINATION ${config_directory} COMPONENT development)
install(DIRECTORY deploy docs examples DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/lockstep
        USE_SOURCE_PERMISSIONS COMPONENT documentation PATTERN __pycache__ EXCLUDE PATTERN systemd EXCLUDE)
install(FILES CHANGELOG.md README.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/lockstep COMPONENT documentation)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system COMPONENT services)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Lockstep maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Cluster engine with gang stages, and a ptychography pipeline")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server, python3.11, python3-cloudpickle, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS
    "libcpp-httplib-dev, libfmt-dev, libhwy-dev, libisal-dev, libprotobuf-dev, libspdlog-dev, libssl-dev, \
libtomlplusplus-dev, nlohmann-json3-dev, pkg-config")
include(CPack)
