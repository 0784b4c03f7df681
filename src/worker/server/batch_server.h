#pragma once

#include "proto/runtime.pb.h"
#include "worker/core/gang_machine.h"
#include "worker/core/input_versions.h"

namespace lockstep {

/// Looks up the batches that one node's ranks request. A function returns nothing while the batch may still
/// arrive; call it again after GangHost::handle_input_changed.
class BatchServer {
 public:
  BatchServer(GangMachine& machine, InputVersions& versions) : machine_(machine), versions_(versions) {}

  std::optional<proto::Reply> describe_batch(const proto::WaitForBatch& request);
  /// Returns the manifest from which to serve `read`, which has a batch_index.
  std::optional<Result<const proto::Manifest*>> find_manifest(const proto::Read& read);
  proto::Reply count_batches(uint32_t input_index) const;

 private:
  /// The manifest is null if the input is sealed with fewer batches.
  std::optional<Result<const proto::Manifest*>> find_batch(uint32_t input_index, uint64_t batch_index);

  GangMachine& machine_;
  InputVersions& versions_;
};

}  // namespace lockstep
