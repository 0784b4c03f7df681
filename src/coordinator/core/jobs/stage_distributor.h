// Sends the definitions of a job's stages to workers, and arranges their program downloads as a tree.
#pragma once

#include "coordinator/core/core_context.h"
#include "coordinator/core/jobs/stage_inputs.h"

namespace lockstep::coordinator {

class StageDistributor {
 public:
  /// `record` outlives this object.
  StageDistributor(CoreContext& context, const proto::JobRecord& record)
      : context_(context), record_(record) {}

  /// Sends DefineStage unless the worker's current connection has received it with the current shared
  /// `inputs`. Returns their size if it does.
  size_t define_stage(WorkerId worker_id, uint32_t stage_index, const StageInputs& inputs);
  /// Records that the worker received the job from an earlier leader.
  void add_worker(WorkerId worker_id) { workers_.try_emplace(worker_id); }
  /// Sends ReleaseJob to every worker that has received the job.
  void release_workers();

 private:
  struct WorkerState {
    ConnectionId connection_id;
    /// By stage index: the version of the shared inputs that this connection has received.
    std::map<uint32_t, uint64_t> defined_stages;
    std::map<uint32_t, size_t>
        download_indices;  ///< By program index: the worker's index in its download order.
  };

  struct SharedInputs {
    uint64_t version = 0;
    std::string command;  ///< A serialized Command with only DefineStage.shared_inputs.
  };

  const std::string& serialize_shared_inputs(uint32_t stage_index, const StageInputs& inputs);
  void add_program_holders(WorkerId worker_id, uint32_t program_index, proto::DefineStage& definition);

  CoreContext& context_;
  const proto::JobRecord& record_;
  std::map<WorkerId, WorkerState> workers_;
  std::map<uint32_t, SharedInputs> shared_inputs_;             ///< By stage index.
  std::map<uint32_t, std::vector<WorkerId>> download_orders_;  ///< By program index.
};

}  // namespace lockstep::coordinator
