lockstep_add_library(lockstep_ptycho_kernel lockstep_ptycho_records lockstep_ptycho_fft)
# Only explicit fused multiply-adds, so that every instruction set rounds alike.
target_compile_options(lockstep_ptycho_kernel PRIVATE -ffp-contract=off ${vectorization_options})
set_source_files_properties(simd_passes_avx2.cpp PROPERTIES COMPILE_OPTIONS "-mavx2;-mfma")
set_source_files_properties(simd_passes_avx512.cpp PROPERTIES COMPILE_OPTIONS "-mavx512f")
