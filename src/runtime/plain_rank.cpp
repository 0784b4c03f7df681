#include "runtime/plain_rank.h"

#include <dlfcn.h>

#include "common/runtime_protocol.h"
#include "lockstep/rank.h"

namespace lockstep {

Result<std::unique_ptr<RankHandle>> open_rank_of_shared_library() {
  // The worker sets the variable together with the MPI interposer, which loads the library in MPI_Init.
  const char* path = std::getenv("LOCKSTEP_RANK_LIBRARY");
  void* library =
      path != nullptr ? dlopen(path, RTLD_NOW) : dlopen("liblockstep_rank.so", RTLD_NOW | RTLD_NOLOAD);
  if (library == nullptr) return std::unique_ptr<RankHandle>();
  const auto create_handle =
      reinterpret_cast<decltype(&lockstep_create_cpp_handle)>(dlsym(library, "lockstep_create_cpp_handle"));
  const auto get_error =
      reinterpret_cast<decltype(&lockstep_get_error)>(dlsym(library, "lockstep_get_error"));
  if (void* handle = create_handle(kRuntimeProtocolVersion))
    return std::unique_ptr<RankHandle>(static_cast<RankHandle*>(handle));
  return Status(ErrorCode::kFailedPrecondition, get_error());
}

}  // namespace lockstep
