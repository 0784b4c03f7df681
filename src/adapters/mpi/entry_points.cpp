// The functions that `--collectives lockstep` interposes on MPI's profiling interface (docs/mpi.md).
#include "adapters/mpi/collectives.h"
#include "adapters/mpi/session.h"

namespace lockstep::mpi {
namespace {

template <typename Function>
int initialize_library(const Function& call_library) {
  Session::get().open_rank();
  const int result = call_library();
  if (result == kSuccess) Session::get().start_serving();
  return result;
}

/// A program that finds a large-count function here may use it with a library that has none.
void* find_forward_target(const char* name, const char* small_count_name) {
  void* address = find_symbol(name);
  return address != nullptr ? address : find_symbol(small_count_name);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, bugprone-macro-parentheses)
#pragma GCC visibility push(default)
extern "C" {

int MPI_Init(int* argument_count, char*** arguments) {
  return initialize_library([&] { return LOCKSTEP_CALL_MPI(PMPI_Init, argument_count, arguments); });
}

int MPI_Init_thread(int* argument_count, char*** arguments, int required_level, int* provided_level) {
  return initialize_library([&] {
    return LOCKSTEP_CALL_MPI(PMPI_Init_thread, argument_count, arguments, required_level, provided_level);
  });
}

int MPI_Finalize() {
  Session::get().stop_serving();
  const int result = LOCKSTEP_CALL_MPI(PMPI_Finalize);
  Session::get().close_rank();
  return result;
}

#define LOCKSTEP_FORWARD(name, suffix, ...)                                      \
  static void* const target = find_forward_target("P" #name #suffix, "P" #name); \
  return call_address(target, __VA_ARGS__)

/// MPI 4 has each function a second time, with the suffix _c and 64-bit counts.
#define LOCKSTEP_DEFINE_COLLECTIVES(suffix, Count)                                                       \
  int MPI_Allreduce##suffix(const void* input, void* output, Count count, Handle type, Handle operation, \
                            Handle group) {                                                              \
    if (try_reduction(LOCKSTEP_ALLREDUCE, input, {output, count, type}, operation, 0, group))            \
      return kSuccess;                                                                                   \
    LOCKSTEP_FORWARD(MPI_Allreduce, suffix, input, output, count, type, operation, group);               \
  }                                                                                                      \
  int MPI_Reduce##suffix(const void* input, void* output, Count count, Handle type, Handle operation,    \
                         int root, Handle group) {                                                       \
    if (try_reduction(LOCKSTEP_REDUCE, input, {output, count, type}, operation, root, group))            \
      return kSuccess;                                                                                   \
    LOCKSTEP_FORWARD(MPI_Reduce, suffix, input, output, count, type, operation, root, group);            \
  }                                                                                                      \
  int MPI_Reduce_scatter_block##suffix(const void* input, void* output, Count count, Handle type,        \
                                       Handle operation, Handle group) {                                 \
    if (try_reduction(LOCKSTEP_REDUCE_SCATTER, input, {output, count, type}, operation, 0, group))       \
      return kSuccess;                                                                                   \
    LOCKSTEP_FORWARD(MPI_Reduce_scatter_block, suffix, input, output, count, type, operation, group);    \
  }                                                                                                      \
  int MPI_Bcast##suffix(void* values, Count count, Handle type, int root, Handle group) {                \
    if (try_broadcast({values, count, type}, root, group)) return kSuccess;                              \
    LOCKSTEP_FORWARD(MPI_Bcast, suffix, values, count, type, root, group);                               \
  }                                                                                                      \
  int MPI_Allgather##suffix(const void* input, Count input_count, Handle input_type, void* output,       \
                            Count count, Handle type, Handle group) {                                    \
    if (try_allgather({input, input_count, input_type}, {output, count, type}, group)) return kSuccess;  \
    LOCKSTEP_FORWARD(MPI_Allgather, suffix, input, input_count, input_type, output, count, type, group); \
  }

LOCKSTEP_DEFINE_COLLECTIVES(, int)
LOCKSTEP_DEFINE_COLLECTIVES(_c, int64_t)
}
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming, bugprone-macro-parentheses)

}  // namespace lockstep::mpi
