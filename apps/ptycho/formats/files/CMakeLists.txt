# Scan, position, probe, mask and result files. Only clients link this target.
pkg_check_modules(FILE_FORMATS REQUIRED IMPORTED_TARGET hdf5-serial libpng)
lockstep_add_library(lockstep_ptycho_files lockstep_ptycho_formats PkgConfig::FILE_FORMATS)
target_compile_definitions(lockstep_ptycho_files PRIVATE LOCKSTEP_VERSION="${PROJECT_VERSION}")
