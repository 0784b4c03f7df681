// A buffer that a node computes from all input that it has seen, and retains for the next attempts.
#pragma once

#include "simulation/model/world.h"
#include "worker/core/gang_machine.h"
#include "worker/core/input_versions.h"

namespace lockstep::simulation {

/// What a worker's process keeps for one stage.
struct RetainedStage {
  InputHistory history;
  std::optional<InputVersion> buffer_version;
  Value buffer;
};

/// One attempt's use of it. The production InputVersions decides whether the earlier buffer is valid.
class SimulatedRetainedBuffer {
 public:
  SimulatedRetainedBuffer(Kernel& kernel, GangMachine& machine, proto::GangData data, RetainedStage& stage);

  /// Adds the inputs without batches, or a batch, and retains the buffer. Fails the simulation if a buffer
  /// that was found derives from another attempt of a task than `input` or the rank's `state` does.
  void add_input(const Value& input, const Value& state);
  InputVersions& get_versions() { return versions_; }

 private:
  void find_earlier_buffer();

  Kernel& kernel_;
  const uint64_t job_id_;
  const proto::GangData data_;
  RetainedStage& stage_;
  InputVersions versions_;
  bool has_earlier_buffer_;  ///< Its batches have not all arrived, so it is unknown whether it is valid.
  Value found_content_;
  Value content_;
};

}  // namespace lockstep::simulation
