#include "beamlines/program/facility_run.h"

#include <future>

#include "beamlines/program/unix_sleep.h"
#include "load/sleep_jobs.h"
#include "ptycho/job/stored_scan.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

constexpr double kStartDelaySeconds = 0.2;
constexpr double kLongestIdleScanSeconds = 4;
/// A beamline repeats its scan on the idle cluster while the latencies add up to less than this.
constexpr double kIdleRepetitionSeconds = 2;
constexpr size_t kMaximumIdleScanCount = 3;
constexpr size_t kReprocessedBeamlineIndex = 4;
constexpr char kGatewayLabel[] = "gateway";

class FacilityRun {
 public:
  FacilityRun(const ClusterSession& session, const FacilityOptions& options, fs::path directory)
      : session_(session), options_(options), directory_(std::move(directory)) {}

  ~FacilityRun() {
    for (const JobId job_id : compute_job_ids_) std::ignore = session_.client->cancel_job(job_id);
    for (const std::string& name : account_names_) std::ignore = session_.client->delete_account(name);
  }

  Result<FacilityMeasurement> measure() {
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, session_.client->get_cluster());
    result_.slot_count = count_live_slots(cluster);
    result_.plan = make_facility_plan(options_, result_.slot_count);
    LOCKSTEP_ASSIGN_OR_RETURN(users_, load::connect_users(session_.cluster_file, FacilityPlan::kUserCount));
    LOCKSTEP_RETURN_IF_ERROR(start_beamlines());
    for (size_t index = 0; index < beamlines_.size(); ++index)
      LOCKSTEP_RETURN_IF_ERROR(measure_idle_latency(index));
    LOCKSTEP_RETURN_IF_ERROR(replay_trace());
    fmt::print(stderr, "waiting for the remaining jobs\n");
    for (size_t index = 0; index < beamlines_.size(); ++index) {
      LOCKSTEP_ASSIGN_OR_RETURN(result_.beamlines[index].scans, beamlines_[index]->collect_scans());
    }
    for (const JobId job_id : compute_job_ids_) {
      LOCKSTEP_ASSIGN_OR_RETURN(result_.compute_jobs.emplace_back(),
                                wait_for_success(*session_.client, job_id));
      LOCKSTEP_RETURN_IF_ERROR(read_kept_work(*session_.client, job_id, result_.compute_work));
    }
    return std::move(result_);
  }

 private:
  Status start_beamlines() {
    fmt::print(stderr, "starting {} pipelines\n", result_.plan.beamlines.size());
    const std::string prefix = generate_unique_name("beamline");
    for (const BeamlinePlan& plan : result_.plan.beamlines) {
      const std::string name = fmt::format("{}-{}", prefix, beamlines_.size() + 1);
      if (options_.has_accounts) {
        LOCKSTEP_RETURN_IF_ERROR(session_.client->set_account({name, {name}, plan.guaranteed_slot_count}));
        account_names_.push_back(name);
      }
      LOCKSTEP_ASSIGN_OR_RETURN(beamlines_.emplace_back(),
                                Beamline::start(session_.cluster_file, name, plan, options_, directory_));
    }
    return {};
  }

  Status measure_idle_latency(size_t index) {
    std::vector<MeasuredScan> scans;
    const double scan_seconds = std::min(result_.plan.beamlines[index].scan_seconds, kLongestIdleScanSeconds);
    for (double seconds = 0; seconds < kIdleRepetitionSeconds && scans.size() < kMaximumIdleScanCount;) {
      LOCKSTEP_RETURN_IF_ERROR(
          beamlines_[index]->send_scan(get_unix_time() + kStartDelaySeconds, scan_seconds));
      LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<MeasuredScan> last_scans,
                                beamlines_[index]->collect_scans());
      seconds += scans.emplace_back(last_scans.back()).latency_seconds;
    }
    const MeasuredScan& fastest = *std::ranges::min_element(scans, {}, &MeasuredScan::latency_seconds);
    fmt::print(stderr, "beamline {} on the idle cluster: {:.2f} s\n", index + 1, fastest.latency_seconds);
    result_.beamlines.push_back({fastest});
    idle_scan_counts_.push_back(scans.size());
    return {};
  }

  Status replay_trace() {
    double earliest_seconds = 0;
    for (const BeamlinePlan& plan : result_.plan.beamlines) {
      if (!plan.start_seconds.empty())
        earliest_seconds = std::min(earliest_seconds, plan.start_seconds.front());
    }
    result_.start_time = get_unix_time() + kStartDelaySeconds - earliest_seconds;
    fmt::print(stderr, "the trace of {} s starts in {:.0f} s\n", options_.duration_seconds,
               -earliest_seconds);
    std::vector<std::future<Status>> activities;
    for (size_t index = 0; index < beamlines_.size(); ++index)
      activities.push_back(std::async(std::launch::async, [this, index] { return send_scans(index); }));
    activities.push_back(std::async(std::launch::async, [this] { return submit_compute_jobs(); }));
    activities.push_back(std::async(std::launch::async, [this] { return reprocess_scans(); }));
    LOCKSTEP_ASSIGN_OR_RETURN(result_.faults, run_faults(session_, options_, result_.start_time));
    for (std::future<Status>& activity : activities) LOCKSTEP_RETURN_IF_ERROR(activity.get());
    return {};
  }

  Status send_scans(size_t index) {
    const BeamlinePlan& plan = result_.plan.beamlines[index];
    for (const double seconds : plan.start_seconds)
      LOCKSTEP_RETURN_IF_ERROR(beamlines_[index]->send_scan(result_.start_time + seconds, plan.scan_seconds));
    return {};
  }

  Status submit_compute_jobs() {
    for (const ComputeJobPlan& plan : result_.plan.compute_jobs) {
      LOCKSTEP_RETURN_IF_ERROR(sleep_until_time(result_.start_time + plan.submit_seconds));
      LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id,
                                users_[plan.user_index]->submit_job(make_compute_job(plan)));
      compute_job_ids_.push_back(job_id);
    }
    return {};
  }

  /// After a third of the trace, one user reprocesses the scans of its first sixth.
  Status reprocess_scans() {
    const size_t index = result_.reprocessed_beamline_index = kReprocessedBeamlineIndex;
    const BeamlinePlan& plan = result_.plan.beamlines[index];
    const auto scan_count = std::ranges::count_if(plan.start_seconds, [&](double seconds) {
      return seconds + plan.scan_seconds < options_.duration_seconds / 6;
    });
    LOCKSTEP_RETURN_IF_ERROR(sleep_until_time(result_.start_time + options_.duration_seconds / 3));
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::vector<JobId> job_ids,
        beamlines_[index]->reprocess_scans(idle_scan_counts_[index] + scan_count, directory_));
    for (const JobId job_id : job_ids) {
      LOCKSTEP_ASSIGN_OR_RETURN(result_.reprocessing_jobs.emplace_back(),
                                session_.client->wait_for_job(job_id, {}));
    }
    return {};
  }

  const ClusterSession& session_;
  const FacilityOptions& options_;
  const fs::path directory_;
  std::vector<std::unique_ptr<Client>> users_;
  std::vector<std::unique_ptr<Beamline>> beamlines_;
  std::vector<size_t> idle_scan_counts_;
  std::vector<std::string> account_names_;
  std::vector<JobId> compute_job_ids_;
  FacilityMeasurement result_;
};

}  // namespace

Result<FacilityMeasurement> run_facility(const fs::path& cluster_file, FacilityOptions options) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const ClusterSession session,
      ClusterSession::open(cluster_file, {.worker_count = options.worker_count,
                                          .slot_count = options.slots_per_worker,
                                          .coordinator_count = 3,
                                          .worker_labels = {{kGatewayLabel}, {kGatewayLabel}}}));
  std::error_code error;  // The writes report an unusable directory.
  const fs::path directory = fs::temp_directory_path(error) / generate_unique_name("lockstep-beamlines");
  fs::create_directory(directory, error);
  if (session.temporary_cluster) {
    options.gateway_labels = {kGatewayLabel};
    if (options.archive_directory.empty()) options.archive_directory = directory;
  }
  Result<FacilityMeasurement> measurement = FacilityRun(session, options, directory).measure();
  fs::remove_all(directory, error);
  return measurement;
}

}  // namespace lockstep::ptycho
