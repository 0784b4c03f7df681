// The workers that would replace a lost node of a gang (docs/scheduling.md).
#pragma once

#include "coordinator/core/jobs/stage_controller.h"

namespace lockstep::coordinator {

/// Keeps one spare with the stage's program, and another for each node that has become silent. A spare holds
/// no slots.
class GangSpares {
 public:
  /// `spec` outlives this object.
  GangSpares(CoreContext& context, StageOwner& owner, StageKey key, const proto::Stage& spec)
      : context_(context), owner_(owner), key_(key), spec_(spec) {}

  void start_attempt(std::vector<WorkerSlots> nodes);
  /// Keeps the spares for the retry.
  void stop_attempt() { next_update_.cancel(); }
  /// The leader or a peer has begun to miss a node of the active attempt.
  void handle_suspicion(WorkerId worker_id);
  const std::set<WorkerId>& get_workers() const { return worker_ids_; }

 private:
  void update_spares();

  CoreContext& context_;
  StageOwner& owner_;
  const StageKey key_;
  const proto::Stage& spec_;
  std::vector<WorkerSlots> nodes_;
  std::set<WorkerId> suspect_ids_;
  std::set<WorkerId> worker_ids_;
  ScheduledCall next_update_{context_.clock};
};

}  // namespace lockstep::coordinator
