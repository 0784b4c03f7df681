// Watches the workers of one gang stage: those of its reservation, and then those of its attempts.
#pragma once

#include "coordinator/core/core_context.h"
#include "health/straggler_detector.h"

namespace lockstep::coordinator {

class GangHealthMonitor {
 public:
  /// `spec` outlives this object.
  GangHealthMonitor(CoreContext& context, StageKey key, const proto::Stage& spec)
      : context_(context), key_(key), spec_(spec), reservation_test_(context.clock) {}

  /// While it is enabled, the reserved workers and a few spares are tested repeatedly.
  void set_reservation_testing(bool is_enabled);

  void start_attempt(std::vector<WorkerSlots> nodes);
  void record_work(WorkerId worker_id, const proto::WorkReport& report);
  /// These two return the worst straggler if the gang should restart without its stragglers now.
  std::optional<Finding> record_progress(WorkerId worker_id, const proto::Progress& progress);
  std::optional<Finding> record_checkpoint(uint64_t round);

 private:
  void test_reservation(uint32_t test_count);
  std::optional<Finding> evaluate_stragglers();

  CoreContext& context_;
  const StageKey key_;
  const proto::Stage& spec_;
  ScheduledCall reservation_test_;
  std::vector<WorkerSlots> nodes_;
  std::set<WorkerId> workers_with_own_host_;   ///< Those that share their host with no other node.
  std::optional<StragglerDetector> detector_;  ///< Only with Stage::replaces_stragglers.
  bool has_progress_reports_ = false;          ///< Otherwise the checkpoints' rounds measure the rate.
};

}  // namespace lockstep::coordinator
