#include "adapters/mpi/session.h"

#include <dlfcn.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <utility>
#include <vector>

namespace lockstep::mpi {
namespace {

constexpr int kThreadMultiple = 3;
constexpr uint64_t kNever = UINT64_MAX;

struct MinimumSizes {
  uint64_t one_node_bytes;
  uint64_t several_nodes_bytes;
};

/// Below these sizes of a block, a library was as fast or faster (journal/decisions/mpi-interposer.md).
MinimumSizes get_minimum_sizes(LockstepCollectiveKind kind) {
  switch (kind) {
    case LOCKSTEP_ALLREDUCE:
      return {16 << 10, 128 << 10};
    case LOCKSTEP_REDUCE:
      return {1 << 20, 1 << 20};
    case LOCKSTEP_REDUCE_SCATTER:
    case LOCKSTEP_BROADCAST:
      return {128 << 10, 128 << 10};
    case LOCKSTEP_ALLGATHER:
      return {16 << 10, kNever};
    default:
      return {kNever, kNever};
  }
}

template <typename Function>
void load_function(void* library, const char* name, Function*& function) {
  function = reinterpret_cast<Function*>(dlsym(library, name));
}

/// A wrapper may have closed the worker's socket. Without the variable, the rank may already be open.
bool has_lost_socket() {
  const char* descriptor = std::getenv("LOCKSTEP_RUNTIME_FD");
  struct stat status {};
  return descriptor != nullptr && (fstat(std::atoi(descriptor), &status) != 0 || !S_ISSOCK(status.st_mode));
}

int copy_no_attribute(Handle, int, void*, void*, void*, int* is_copied) {
  *is_copied = 0;
  return kSuccess;
}

}  // namespace

Session& Session::get() {
  static Session& session = *new Session;  // MPI_Finalize may run in an exit handler.
  return session;
}

void Session::open_rank() {
  const char* path = std::getenv("LOCKSTEP_RANK_LIBRARY");
  if (path == nullptr || has_lost_socket()) {
    open_error_ =
        "the process has not inherited LOCKSTEP_RANK_LIBRARY and the descriptor LOCKSTEP_RUNTIME_FD";
    return;
  }
  void* library = dlopen(path, RTLD_NOW);
  if (library == nullptr) {
    open_error_ = strdup(dlerror());
    return;
  }
  load_function(library, "lockstep_open_rank", library_.open_rank);
  load_function(library, "lockstep_close_rank", library_.close_rank);
  load_function(library, "lockstep_get_error", library_.get_error);
  load_function(library, "lockstep_get_rank", library_.get_rank);
  load_function(library, "lockstep_get_node_count", library_.get_node_count);
  load_function(library, "lockstep_create_group", library_.create_group);
  load_function(library, "lockstep_destroy_group", library_.destroy_group);
  load_function(library, "lockstep_run_collective", library_.run_collective);
  if (LockstepGroup* gang = nullptr; library_.open_rank(&gang) == 0) {
    gang_ = gang;
  } else {
    open_error_ = library_.get_error();
  }
}

void Session::start_serving() {
  const std::optional<Constants> constants = find_constants();
  if (const char* reason =
          constants ? open_error_ : "it has the binary interface of neither Open MPI nor MPICH")
    std::fprintf(stderr, "lockstep: the MPI library keeps its collectives: %s\n", reason);
  if (!constants) return;
  constants_ = *constants;
  int thread_level = 0;
  LOCKSTEP_CALL_MPI(PMPI_Query_thread, &thread_level);
  // Threads may use different communicators at once, which share the rank's handle.
  uint8_t flags[] = {gang_ != nullptr, thread_level < kThreadMultiple};
  LOCKSTEP_CALL_MPI(PMPI_Allreduce, constants_.in_place, +flags, 2, constants_.byte_type,
                    constants_.reductions[LOCKSTEP_BITWISE_AND], constants_.world);
  is_serving_ = flags[0] != 0;
  serves_subgroups_ = flags[1] != 0;
  if (!is_serving_) return;
  has_one_node_ = library_.get_node_count(gang_) == 1;
  if (const char* size = std::getenv("LOCKSTEP_MPI_MINIMUM_BYTES"))
    minimum_size_bytes_ = std::strtoull(size, nullptr, 10);
  // A probe that finds a message need not advance others, so this communicator never has one.
  LOCKSTEP_CALL_MPI(PMPI_Comm_dup, constants_.world, &poll_communicator_);
  LOCKSTEP_CALL_MPI(PMPI_Comm_create_keyval, copy_no_attribute, release_group, &group_key_, nullptr);
}

void Session::stop_serving() {
  if (!std::exchange(is_serving_, false)) return;
  LOCKSTEP_CALL_MPI(PMPI_Comm_free, &poll_communicator_);
  for (LockstepGroup* group : std::exchange(groups_, {})) library_.destroy_group(group);
}

void Session::close_rank() {
  if (std::exchange(gang_, nullptr) != nullptr) check_result(library_.close_rank(nullptr));
}

bool Session::is_faster(LockstepCollectiveKind kind, uint64_t block_size_bytes) const {
  const MinimumSizes sizes = get_minimum_sizes(kind);
  return block_size_bytes >=
         minimum_size_bytes_.value_or(has_one_node_ ? sizes.one_node_bytes : sizes.several_nodes_bytes);
}

LockstepGroup* Session::find_group(Handle communicator) {
  if (constants_.are_equal(communicator, constants_.world)) return gang_;
  int is_intercommunicator = 0;
  if (!serves_subgroups_ ||
      LOCKSTEP_CALL_MPI(PMPI_Comm_test_inter, communicator, &is_intercommunicator) != kSuccess ||
      is_intercommunicator != 0)
    return nullptr;
  LockstepGroup* group = nullptr;
  int has_group = 0;
  LOCKSTEP_CALL_MPI(PMPI_Comm_get_attr, communicator, group_key_, &group, &has_group);
  if (has_group != 0) return group;
  int rank_count = 0;
  LOCKSTEP_CALL_MPI(PMPI_Comm_size, communicator, &rank_count);
  const uint32_t rank = library_.get_rank(gang_);
  std::vector<uint32_t> ranks(rank_count);
  LOCKSTEP_CALL_MPI(PMPI_Allgather, &rank, int{sizeof(rank)}, constants_.byte_type, ranks.data(),
                    int{sizeof(rank)}, constants_.byte_type, communicator);
  check_result(library_.create_group(ranks.data(), rank_count, poll_library, &group));
  groups_.insert(group);
  LOCKSTEP_CALL_MPI(PMPI_Comm_set_attr, communicator, group_key_, group);
  return group;
}

void Session::run_collective(LockstepGroup* group, const LockstepCollective& collective) const {
  check_result(library_.run_collective(group, &collective, poll_library));
}

void Session::poll_library() {
  int has_message = 0;
  uint64_t status[8];  // Larger than any MPI_Status.
  LOCKSTEP_CALL_MPI(PMPI_Iprobe, /*source=*/0, /*tag=*/0, get().poll_communicator_, &has_message, +status);
}

int Session::release_group(Handle /*communicator*/, int /*key*/, void* group, void* /*context*/) {
  Session& session = get();
  if (session.groups_.erase(static_cast<LockstepGroup*>(group)) > 0)
    session.library_.destroy_group(static_cast<LockstepGroup*>(group));
  return kSuccess;
}

void Session::check_result(int result) const {
  if (result == 0) return;
  char* message = strdup(library_.get_error());
  std::fprintf(stderr, "lockstep: %s\n", message);
  std::fflush(nullptr);
  library_.close_rank(message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace lockstep::mpi
