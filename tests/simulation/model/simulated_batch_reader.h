// How a simulated node reads its batched inputs.
#pragma once

#include "simulation/model/simulated_transfers.h"
#include "worker/core/gang_machine.h"
#include "worker/core/input_versions.h"

namespace lockstep::simulation {

/// Reads the inputs one after the other, each from its restored position to its seal. A batch's *position*
/// counts the batches of all inputs up to and including it.
class SimulatedBatchReader {
 public:
  /// Gets the position and the content of a batch, or nothing after the last one.
  using Callback = std::function<void(std::optional<std::pair<uint64_t, Value>>)>;

  SimulatedBatchReader(GangMachine& machine, SimulatedTransfers& transfers, InputVersions& versions,
                       const proto::GangData& data);

  void read_next_batch(Callback on_read);
  /// Continues a read that waits for its batch.
  void handle_input_changed();
  /// Sets the counts of a checkpoint. They omit the last get_batch_window batches that were read.
  void add_consumed_counts(proto::Checkpoint& checkpoint) const;

 private:
  GangMachine& machine_;
  SimulatedTransfers& transfers_;
  InputVersions& versions_;
  std::vector<uint64_t> restored_counts_;
  std::vector<uint64_t> read_counts_;
  uint32_t input_index_ = 0;
  Callback on_read_;  ///< Set while the next batch is awaited.
  PendingOperation transfer_;
};

}  // namespace lockstep::simulation
