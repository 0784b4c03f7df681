// The leader's table of each worker's health. Performs no I/O. docs/worker-health.md has the rules.
#pragma once

#include "health/health_state.h"
#include "health/link_evidence.h"
#include "health/machine_evidence.h"
#include "health/timeouts.h"

namespace lockstep {

const char* get_health_name(HealthState state);

/// The record_ functions only collect evidence; update_conditions acts on it. Times are the leader's active
/// time. Not thread-safe.
class WorkerHealth {
 public:
  explicit WorkerHealth(const HealthTimeouts& timeouts);
  WorkerHealth(const WorkerHealth&) = delete;

  /// Sets whether the leader hears the worker.
  void set_worker_live(WorkerId worker_id, bool is_live, Duration now);
  void record_activity(WorkerId worker_id, Duration now);
  /// The loss explains the worker's bad links, so it clears their other ends.
  void record_worker_lost(WorkerId worker_id);

  void record_report(WorkerId worker_id, const proto::HealthReport& report, Duration now);
  void record_link_failure(WorkerId reporter_id, WorkerId peer_id, Duration now);
  /// A failure that is certainly this worker's.
  void record_failure(WorkerId worker_id, std::string_view reason, Duration now);
  /// A program that failed on this worker has succeeded without it.
  void record_program_failure(WorkerId worker_id, JobId job_id, Duration now);
  void record_program_success(WorkerId worker_id);
  /// The finding lasts until the worker passes a test.
  void record_finding(Finding finding, Duration now);

  /// Quarantines the worker until remove_defect_report. No test ends that, and no limit applies here.
  void record_defect_report(WorkerId worker_id, const std::string& user, std::string_view reason);
  void remove_defect_report(WorkerId worker_id);
  const std::map<WorkerId, proto::DefectReport>& get_defect_reports() const { return defect_reports_; }

  /// Returns the live workers whose finding has had no new evidence for their backoff duration.
  std::vector<WorkerId> list_release_candidates(Duration now) const;
  /// Call when all results of a candidate's test are evaluated. Releases it unless they renewed the finding.
  void record_release_test(WorkerId worker_id, Duration now);
  LinkGraph list_unreachable_links() const { return links_.list_unreachable_links(); }

  /// Returns the workers whose condition or record has changed.
  std::vector<WorkerId> update_conditions(Duration now);
  WorkerCondition get_condition(WorkerId worker_id) const;
  /// Returns the most severe finding, whose defect is WORKER_DEFECT_NONE for a healthy worker.
  Finding get_finding(WorkerId worker_id) const;

  /// Returns nothing if the next leader does not need a record.
  std::optional<proto::WorkerHealthRecord> make_record(WorkerId worker_id) const;
  void restore_record(const proto::WorkerHealthRecord& record, Duration now);

 private:
  struct Worker {
    std::optional<Duration> activity_time;  ///< Of its last message to the leader.
    bool is_live = false;
    bool is_lost = false;
    std::optional<Duration> return_time;  ///< When the leader last heard it after a silence.
    std::optional<Duration> pause_time;
    std::optional<Duration> incident_time;  ///< Of the last counted failure or pause.
    std::optional<JobId> failed_job_id;     ///< The first since a program last succeeded on it.

    Finding held_finding;
    bool has_record_changed = false;
    Duration evidence_time{};
    std::optional<Duration> release_time;
    uint32_t backoff_exponent = 0;

    Finding finding;  ///< The held finding, or a more severe one that ends with its evidence.
    WorkerCondition condition;

    bool is_release_due(Duration now) const;
  };

  bool is_live(WorkerId worker_id) const;
  /// Whether the leader has heard the worker after `time`, with no suspicion in between.
  bool was_live_after(WorkerId worker_id, Duration time) const;
  /// Whether the leader does not hear the worker, or did not until recently.
  bool explains_bad_links(WorkerId worker_id, Duration now) const;
  void record_pause(WorkerId worker_id, Duration duration, Duration now);
  void count_incident(WorkerId worker_id, std::string_view reason, Duration now);
  void update_findings(Duration now);
  std::set<WorkerId> select_quarantined_workers() const;

  const HealthTimeouts timeouts_;
  std::map<WorkerId, Worker> workers_;
  std::map<WorkerId, proto::DefectReport> defect_reports_;
  LinkEvidence links_;
  MachineEvidence machines_;
};

}  // namespace lockstep
