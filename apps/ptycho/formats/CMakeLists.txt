# Frames and metadata. Stage programs link only this target, which needs no HDF5, PNG, CBOR or JSON library.
pkg_check_modules(LZ4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
lockstep_add_library(lockstep_ptycho_formats lockstep_ptycho_records PkgConfig::LZ4 PkgConfig::ZSTD)
# Unrolls the loops over vector registers.
target_compile_options(lockstep_ptycho_formats PRIVATE -O3)

lockstep_add_subdirectories(*)
