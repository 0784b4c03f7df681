lockstep_add_library(lockstep_ptycho_filter lockstep_ptycho_formats)
# Vectorizes the loops over pixels. Neither option changes a result.
target_compile_options(lockstep_ptycho_filter PRIVATE -O3 -fno-trapping-math)
