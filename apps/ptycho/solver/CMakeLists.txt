add_subdirectory(records)
add_subdirectory(fft)
