// The MPI library of this process. The interposer is built without its headers, because it is preloaded
// before the library is known. Every handle fits in an integer register, so one signature serves all.
#pragma once

#include <cstdint>
#include <optional>

#include "lockstep/rank.h"

namespace lockstep::mpi {

/// An MPI_Comm, MPI_Datatype or MPI_Op. If the library's handles are ints, the upper half is undefined.
using Handle = uintptr_t;

inline constexpr int kSuccess = 0;

/// Returns the address of a symbol of the library, also if it was loaded with RTLD_LOCAL, or null.
void* find_symbol(const char* name);

template <typename... Arguments>
int call_address(void* function, Arguments... arguments) {
  return reinterpret_cast<int (*)(Arguments...)>(function)(arguments...);
}

/// Calls the library's function `name` with arguments of exactly its parameters' types.
#define LOCKSTEP_CALL_MPI(name, ...)                                  \
  ::lockstep::mpi::call_address([] {                                  \
    static void* const address = ::lockstep::mpi::find_symbol(#name); \
    return address;                                                   \
  }() __VA_OPT__(, ) __VA_ARGS__)

/// The constants that differ between Open MPI and the libraries with MPICH's binary interface.
struct Constants {
  Handle handle_mask = 0;
  Handle world = 0;
  Handle byte_type = 0;
  const void* in_place = nullptr;
  Handle reductions[LOCKSTEP_BITWISE_XOR + 1] = {};  ///< By LockstepReduction.

  bool are_equal(Handle left, Handle right) const { return ((left ^ right) & handle_mask) == 0; }
  std::optional<LockstepReduction> find_reduction(Handle operation) const;
};

/// Returns nothing for a library with another binary interface.
std::optional<Constants> find_constants();

/// Whether the elements of `type` are predefined and have no gaps, so that a buffer is its packed form.
bool is_contiguous(Handle type);

/// Returns the engine's type for a predefined `type`, if it has one that supports `reduction`.
std::optional<LockstepDataType> find_data_type(Handle type, LockstepReduction reduction);

}  // namespace lockstep::mpi
