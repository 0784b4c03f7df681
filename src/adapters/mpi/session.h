// The engine's groups for MPI's communicators, from MPI_Init to MPI_Finalize.
#pragma once

#include <set>

#include "adapters/mpi/mpi_library.h"

namespace lockstep::mpi {

/// The functions of liblockstep_rank.so, which is loaded only in a process that initializes MPI.
struct RankLibrary {
  decltype(&lockstep_open_rank) open_rank = nullptr;
  decltype(&lockstep_close_rank) close_rank = nullptr;
  decltype(&lockstep_get_error) get_error = nullptr;
  decltype(&lockstep_get_rank) get_rank = nullptr;
  decltype(&lockstep_get_node_count) get_node_count = nullptr;
  decltype(&lockstep_create_group) create_group = nullptr;
  decltype(&lockstep_destroy_group) destroy_group = nullptr;
  decltype(&lockstep_run_collective) run_collective = nullptr;
};

class Session {
 public:
  static Session& get();

  /// Call it before the library's MPI_Init, whose sockets could take the number of a closed descriptor.
  void open_rank();
  /// Call it after a successful MPI_Init. The ranks agree on whether the engine serves their collectives.
  void start_serving();
  /// Call it before the library's MPI_Finalize.
  void stop_serving();
  /// Call it after MPI_Finalize, because it waits without polling the library.
  void close_rank();

  bool is_serving() const { return is_serving_; }
  const Constants& constants() const { return constants_; }
  /// Whether the engine is faster than the library for a collective in which each rank has
  /// `block_size_bytes`.
  bool is_faster(LockstepCollectiveKind kind, uint64_t block_size_bytes) const;
  /// Collective over `communicator`, whose ranks all get a group or all get null.
  LockstepGroup* find_group(Handle communicator);
  /// Ends the process after an error, because the other ranks can no longer continue.
  void run_collective(LockstepGroup* group, const LockstepCollective& collective) const;

 private:
  static void poll_library();
  static int release_group(Handle communicator, int key, void* group, void* context);
  void check_result(int result) const;

  RankLibrary library_;
  LockstepGroup* gang_ = nullptr;
  const char* open_error_ = nullptr;
  Constants constants_;
  bool is_serving_ = false;
  bool serves_subgroups_ = false;
  bool has_one_node_ = false;
  std::optional<uint64_t> minimum_size_bytes_;
  Handle poll_communicator_ = 0;
  int group_key_ = 0;
  std::set<LockstepGroup*> groups_;
};

}  // namespace lockstep::mpi
