// Connects WorkerHealth to the workers, to placement and to the durable records.
#pragma once

#include "coordinator/core/membership/worker_tester.h"

namespace lockstep::coordinator {

struct CoreContext;

class HealthService {
 public:
  explicit HealthService(CoreContext& context);

  /// Call after Membership::load_records. Starts the periodic evaluation.
  Status load_records(const RecordSnapshot& snapshot);
  void handle_report(WorkerId worker_id, proto::HealthReport report);
  /// Records the worker or link that an infrastructure failure names, if any.
  void attribute_failure(const proto::Failure& failure, WorkerId reporter_id);
  void record_worker_failure(WorkerId worker_id, std::string_view reason);
  /// The worker could not write to its own disk. Ignored if many workers lack space.
  void record_full_disk(WorkerId worker_id);
  /// Excludes a worker from all new work because a job of `user` has found wrong values. Returns the limit
  /// that prevents this, if any: the report is not verified.
  Status quarantine_defective_worker(WorkerId worker_id, const std::string& user, std::string_view reason);
  /// Ends that quarantine. Succeeds if there is none.
  Status release_worker(WorkerId worker_id);
  /// Applies all evidence before the next scheduling decision.
  void request_evaluation();

  WorkerTester& get_tester() { return tester_; }

 private:
  Status check_defect_report(WorkerId worker_id, const std::string& user) const;
  void evaluate_evidence();
  void publish_changes();
  void write_record(WorkerId worker_id);

  CoreContext& context_;
  WorkerTester tester_;
  ScheduledCall evaluation_;
  std::map<WorkerId, Duration> finished_release_tests_;  ///< With the time of their last result.
  std::set<WorkerId> recorded_workers_;
};

}  // namespace lockstep::coordinator
