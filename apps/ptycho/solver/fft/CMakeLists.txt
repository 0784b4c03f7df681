# FFTW is under the GPL. Only the programs that link this target contain it.
pkg_check_modules(FFTW3F REQUIRED IMPORTED_TARGET GLOBAL fftw3f)
lockstep_add_library(lockstep_ptycho_fft lockstep_ptycho_headers PkgConfig::FFTW3F)
