# Lets the compiler vectorize pointwise loops. None of these options changes a result.
set(vectorization_options -O3 -fopenmp-simd -fno-math-errno -fno-trapping-math)

add_subdirectory(fft)
add_subdirectory(kernel)

lockstep_add_library(lockstep_ptycho_solver lockstep_ptycho_kernel lockstep_collectives
                     DIRECTORIES input live model recovery rounds screening)
target_compile_options(lockstep_ptycho_solver PRIVATE -ffp-contract=off ${vectorization_options})
