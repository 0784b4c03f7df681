// Checks the promises about gangs (docs/guarantees.md) against what ranks and clients observe.
#pragma once

#include <set>

#include "proto/worker.pb.h"
#include "scheduler/scheduling_types.h"
#include "simulation/model/kernel.h"

namespace lockstep::simulation {

inline constexpr Duration kAbortLimit = 10s;

/// Each `launch` is the command of the node that makes the observation.
class PromiseChecker {
 public:
  explicit PromiseChecker(Kernel& kernel) : kernel_(kernel) {}

  void record_launch(const proto::LaunchGang& launch);
  void record_ranks_created(const proto::LaunchGang& launch, const proto::Stage& stage);
  void record_user_code_entry(const proto::LaunchGang& launch, uint64_t restored_round);
  void record_checkpoint_acknowledgement(const proto::LaunchGang& launch, uint64_t round);
  /// A rank got the acknowledgement of the attempt's output, or a client read data that derives from it.
  void record_output_acknowledgement(AttemptId attempt_id);
  /// Each rank of the attempt has one partition of its output.
  void check_partition_count(AttemptId attempt_id, size_t partition_count) const;
  /// The node's ranks have ended, for any reason.
  void record_node_end(AttemptId attempt_id, WorkerId worker_id);

  void record_pause(WorkerId worker_id, Duration duration);
  /// The worker cannot answer its peers for `duration`.
  void record_silence(WorkerId worker_id, Duration duration);

 private:
  struct Attempt {
    StageKey stage;
    uint32_t attempt_number = 0;
    uint32_t rank_count = 0;
    int created_node_count = 0;
    std::set<WorkerId> active_workers;
    std::optional<uint64_t> restored_round;
    uint64_t acknowledged_round = 0;
    bool has_acknowledged_output = false;
  };

  void check_attempt_order(StageKey stage);
  /// Requires the attempt's current nodes, unless they are paused, to end within kAbortLimit.
  void expect_abort(const Attempt& attempt, WorkerId failed_worker_id);

  Kernel& kernel_;
  std::map<AttemptId, Attempt> attempts_;
  std::map<StageKey, std::map<uint32_t, AttemptId>> attempts_by_number_;
  std::map<WorkerId, TimePoint> pause_end_times_;
};

}  // namespace lockstep::simulation
