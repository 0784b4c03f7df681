#pragma once

#include "lockstep/collectives.h"
#include "runtime/checkpoint_format.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Implements the restore functions of Gang for the attempt's restore point.
class CheckpointReader {
 public:
  /// Collective. Rank 0 reads the shared state and broadcasts it, because its few replicas cannot serve
  /// hundreds of nodes at once.
  static Result<CheckpointReader> open(WorkerChannel& channel, Communicator& communicator);

  std::string restore_shared_state() const { return std::string(to_string_view(header_.shared_state)); }
  Result<std::string> restore_rank_state() const;
  Status restore_array(size_t array_index, std::span<const ArrayPatch> patches) const;
  Result<std::string> read_annotation() const;
  uint32_t get_saved_rank_count() const { return header_.rank_count.value_or(communicator_.rank_count()); }
  bool omits_records() const { return !header_.rank_count; }
  std::string_view root_annotation() const { return root_annotation_; }

 private:
  CheckpointReader(WorkerChannel& channel, const Communicator& communicator)
      : channel_(channel), communicator_(communicator) {}

  /// Returns an empty string if there is no such section.
  Result<std::string> read_section(uint64_t key) const;

  WorkerChannel& channel_;
  const Communicator& communicator_;
  SharedBuffer header_content_;
  CheckpointHeader header_;
  std::string_view root_annotation_;  // Points into header_content_.
};

}  // namespace lockstep
