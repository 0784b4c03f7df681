// Preloaded into a worker and its ranks, to make some of their arithmetic round upwards.
#include <dlfcn.h>

#include <cfenv>
#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

void round_upwards_at_random(unsigned period) {
  thread_local unsigned state = 1;
  state = state * 1'664'525 + 1'013'904'223;
  std::fesetround((state >> 16) % period == 0 ? FE_UPWARD : FE_TONEAREST);
}

}  // namespace

/// Changes one of 8 frames whose size needs FFTW.
extern "C" void fftwf_execute(void* plan) {
  static const auto execute_plan = reinterpret_cast<void (*)(void*)>(dlsym(RTLD_NEXT, "fftwf_execute"));
  round_upwards_at_random(16);
  execute_plan(plan);
  std::fesetround(FE_TONEAREST);
}

/// Changes one of 20 frames of any size in the rank $LOCKSTEP_TEST_DEFECTIVE_LOCAL_RANK, because a rank reads
/// the clock between two frames. It is meant for benchmarks, in which several ranks of a node compute.
extern "C" int clock_gettime(clockid_t clock,
                             timespec* time) noexcept {  // NOLINT(readability-inconsistent-*)
  static const auto read_clock =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const char* const defective_rank = std::getenv("LOCKSTEP_TEST_DEFECTIVE_LOCAL_RANK");
  const char* const rank = defective_rank ? std::getenv("LOCKSTEP_LOCAL_RANK") : nullptr;
  if (rank && std::string_view(rank) == defective_rank) round_upwards_at_random(20);
  return read_clock(clock, time);
}
