// Preloaded into a worker and its ranks. One of 16 Fourier transforms, and so one of 8 frames whose size
// needs FFTW, rounds upwards.
#include <dlfcn.h>

#include <cfenv>

extern "C" void fftwf_execute(void* plan) {
  static const auto execute_plan = reinterpret_cast<void (*)(void*)>(dlsym(RTLD_NEXT, "fftwf_execute"));
  thread_local unsigned state = 1;
  state = state * 1'664'525 + 1'013'904'223;
  if ((state >> 16) % 16 == 0) std::fesetround(FE_UPWARD);
  execute_plan(plan);
  std::fesetround(FE_TONEAREST);
}
