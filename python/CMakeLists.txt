set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter for which the package is built")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/lockstep)
file(GLOB native_sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(lockstep_python NO_EXTRAS ${native_sources})
target_compile_options(lockstep_python PRIVATE -O1)
target_link_libraries(lockstep_python PRIVATE lockstep_client lockstep_launcher lockstep_runtime
                                              lockstep_shuffle)
set_target_properties(lockstep_python PROPERTIES OUTPUT_NAME _native
                                                 LIBRARY_OUTPUT_DIRECTORY ${package_directory})

pybind11_add_module(lockstep_python_ptycho NO_EXTRAS native_ptycho/module.cpp native_ptycho/stored_scans.cpp
                    native_ptycho/frame_holders.cpp
                    native/errors.cpp)
target_compile_options(lockstep_python_ptycho PRIVATE -O1)
target_link_libraries(lockstep_python_ptycho PRIVATE lockstep_ptycho_user_solver lockstep_ptycho_job)
# The module uses no HDF5, whose library must not be loaded beside the one of h5py.
target_link_options(lockstep_python_ptycho PRIVATE LINKER:--as-needed)
set_target_properties(lockstep_python_ptycho PROPERTIES OUTPUT_NAME _ptycho
                                                        LIBRARY_OUTPUT_DIRECTORY ${package_directory})
set(extension_targets lockstep_python lockstep_python_ptycho)
add_dependencies(lockstep_products ${extension_targets})

# The build tree has the layout of the wheel: the sources, the extension and the programs.
file(GLOB package_files CONFIGURE_DEPENDS lockstep/*.py lockstep/*.pyi lockstep/py.typed)
file(MAKE_DIRECTORY ${package_directory})
foreach(path IN LISTS package_files CMAKE_RUNTIME_OUTPUT_DIRECTORY)
  cmake_path(GET path FILENAME name)
  file(CREATE_LINK ${path} ${package_directory}/${name} SYMBOLIC)
endforeach()

set(installed_package_directory lib/python3/dist-packages/lockstep)
install(FILES ${package_files} DESTINATION ${installed_package_directory} COMPONENT python)
install(TARGETS ${extension_targets} DESTINATION ${installed_package_directory} COMPONENT python)
install(CODE "file(CREATE_LINK ../../../../bin
                   \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${installed_package_directory}/bin\" SYMBOLIC)"
        COMPONENT python)
install(TARGETS ${extension_targets} DESTINATION . COMPONENT wheel EXCLUDE_FROM_ALL)
