// Sends TestWorker commands, and tracks them until their results have arrived.
#pragma once

#include "coordinator/core/jobs/attempt_index.h"
#include "coordinator/core/membership/membership.h"

namespace lockstep::coordinator {

/// A worker reports all results of a test within this time, unless its disk is slow.
inline constexpr Duration kWorkerTestInterval = std::chrono::milliseconds(2500);

class WorkerTester {
 public:
  WorkerTester(const LogicalClock& clock, Membership& membership, const AttemptIndex& attempts)
      : clock_(clock), membership_(membership), attempts_(attempts) {}

  /// Tests about ten links of each worker to the others. Does nothing if all are on one host.
  void test_group(std::vector<WorkerId> worker_ids, bool measures_machines);
  /// Compares the worker with a few healthy ones, unless it is being tested.
  void test_for_release(WorkerId worker_id, const WorkerHealth& health);
  /// Makes the worker probe a few healthy ones, unless it is being tested.
  void probe_healthy_peers(WorkerId worker_id, const WorkerHealth& health);
  /// Makes the worker probe `peer_ids` again, unless it is being tested.
  void probe_links(WorkerId worker_id, const std::set<WorkerId>& peer_ids);

  /// Whether no attempt competed with the worker's test for its processors.
  bool was_idle(WorkerId worker_id) const;
  /// Returns whether `test_id` identifies the worker's release test.
  bool is_release_test(WorkerId worker_id, uint64_t test_id) const;

 private:
  struct Test {
    uint64_t test_id = 0;
    Duration start_time{};
    bool was_idle = false;
    bool is_for_release = false;
  };

  bool is_being_tested(WorkerId worker_id) const;
  bool is_idle(WorkerId worker_id) const { return attempts_.list_attempts(worker_id).empty(); }
  std::vector<WorkerId> select_healthy_peers(WorkerId worker_id, const WorkerHealth& health) const;
  void test_ring(const std::vector<WorkerId>& ring, bool measures_machines);
  void send_test(WorkerId worker_id, std::span<const WorkerId> peer_ids, proto::TestWorker test);

  const LogicalClock& clock_;
  Membership& membership_;
  const AttemptIndex& attempts_;
  std::map<WorkerId, Test> last_tests_;
  uint64_t test_count_ = 0;
  size_t ring_count_ = 0;
};

}  // namespace lockstep::coordinator
