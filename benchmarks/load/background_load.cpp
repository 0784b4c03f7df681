// The generator knows each task's duration, so it replaces tasks as they end without polling for that. Its
// samples of the real occupancy correct the prediction for tasks that started late or were evicted.
#include "load/background_load.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <thread>
#include <unordered_map>
#include <utility>

#include "load/distributions.h"
#include "load/sleep_jobs.h"
#include "lockstep/interruption.h"

namespace lockstep::load {
namespace {

constexpr Duration kControlInterval = std::chrono::milliseconds(20);
constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr Duration kStartSampleInterval = std::chrono::milliseconds(200);
constexpr Duration kStartTimeout = std::chrono::minutes(2);
constexpr double kStartTolerance = 0.02;
constexpr double kJobSlotFraction = 0.01;

/// The leader's description of a large cluster is too expensive for every occupancy sample.
constexpr size_t kSamplesPerEvictionSample = 10;

/// Accumulates the leader's counters, which start from 0 after a failover.
class EvictionCounter {
 public:
  void add_sample(std::map<std::string, double> metrics) {
    if (previous_metrics_.empty()) previous_metrics_ = metrics;
    const auto get_increase = [&](const char* name) { return metrics[name] - previous_metrics_[name]; };
    if (get_increase("lockstep_leader_epoch") != 0) previous_metrics_.clear();
    report_.count += static_cast<uint64_t>(get_increase("lockstep_task_evictions_total"));
    report_.lost_task_seconds += get_increase("lockstep_evicted_task_seconds_total");
    report_.maximum_count_of_one_task = std::max(
        report_.maximum_count_of_one_task, static_cast<uint32_t>(metrics["lockstep_maximum_task_evictions"]));
    previous_metrics_ = std::move(metrics);
  }

  const EvictionReport& get_report() const { return report_; }

 private:
  std::map<std::string, double> previous_metrics_;
  EvictionReport report_;
};

class LoadGenerator final : public BackgroundLoad {
 public:
  LoadGenerator(const BackgroundLoadOptions& options, std::vector<std::unique_ptr<Client>> clients)
      : options_(options),
        clients_(std::move(clients)),
        random_(options.seed),
        durations_(options.mean_task_duration),
        users_(make_user_distribution(options.user_count)) {}

  ~LoadGenerator() override { std::ignore = stop_and_cancel_jobs(); }

  Status fill_cluster() {
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, clients_.front()->get_cluster());
    evictions_.add_sample(cluster.metrics);
    slot_count_ = count_live_slots(cluster);
    target_task_count_ =
        static_cast<int64_t>(std::max(std::round(options_.occupancy * slot_count_),
                                      std::ceil((options_.occupancy - kStartTolerance) * slot_count_)));
    job_task_count_ = std::max<int64_t>(1, static_cast<int64_t>(kJobSlotFraction * slot_count_));
    if (const uint32_t usable_count = count_live_slots(cluster, options_.required_labels);
        usable_count < std::max<int64_t>(target_task_count_, 1)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the background load needs {} slots, but the live workers with its required_labels have {}",
          target_task_count_, usable_count);
    }
    for (size_t job_index = 0; count_missing_tasks() > 0; ++job_index) {
      std::vector<Duration> durations(std::min(job_task_count_, count_missing_tasks()));
      for (Duration& duration : durations) duration = durations_.draw_remaining_duration(random_);
      LOCKSTEP_RETURN_IF_ERROR(submit_tasks(*clients_[job_index % clients_.size()], durations));
    }
    LOCKSTEP_RETURN_IF_ERROR(wait_for_occupancy());
    start_time_ = Clock::now();
    submitted_task_count_ = 0;
    thread_ = std::jthread(
        [this](const std::stop_token& stop_token) { thread_status_ = maintain_occupancy(stop_token); });
    return {};
  }

  Result<OccupancyReport> stop() override {
    const double elapsed_seconds = to_seconds(Clock::now() - start_time_);
    LOCKSTEP_RETURN_IF_ERROR(stop_and_cancel_jobs());
    LOCKSTEP_RETURN_IF_ERROR(sample_evictions());
    const auto [minimum, maximum] = std::minmax_element(samples_.begin(), samples_.end());
    return OccupancyReport{
        .minimum = *minimum,
        .mean = std::reduce(samples_.begin(), samples_.end()) / static_cast<double>(samples_.size()),
        .maximum = *maximum,
        .sample_count = static_cast<uint32_t>(samples_.size()),
        .task_starts_per_second = static_cast<double>(submitted_task_count_) / elapsed_seconds,
        .evictions = evictions_.get_report()};
  }

 private:
  int64_t count_missing_tasks() const {
    return target_task_count_ - std::ssize(end_times_) - late_task_count_;
  }

  Status submit_tasks(Client& client, std::span<const Duration> durations) {
    Job job = make_sleeping_task_job(durations);
    job.name = "background";
    job.required_labels = options_.required_labels;
    LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client.submit_job(job));
    active_jobs_[job_id] = &client;
    const TimePoint now = Clock::now();
    for (const Duration duration : durations) end_times_.push(now + duration);
    submitted_task_count_ += durations.size();
    return {};
  }

  Status replace_ended_tasks() {
    const TimePoint now = Clock::now();
    while (!end_times_.empty() && end_times_.top() <= now) end_times_.pop();
    if (count_missing_tasks() < job_task_count_) return {};
    std::vector<Duration> durations(count_missing_tasks());
    for (Duration& duration : durations) duration = durations_.draw_duration(random_);
    return submit_tasks(*clients_[users_(random_)], durations);
  }

  Result<double> measure_occupancy() {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<JobInfo> jobs, clients_.front()->list_jobs());
    int64_t used_slot_count = 0;
    for (const JobInfo& job : jobs) {
      if (!active_jobs_.contains(job.job_id)) continue;
      used_slot_count += job.used_slot_count;
      if (job.has_ended()) active_jobs_.erase(job.job_id);
      if (job.state == JobState::kFailed)
        return job.error.with_context(fmt::format("background job {}", job.job_id));
    }
    late_task_count_ = std::max<int64_t>(0, used_slot_count - std::ssize(end_times_));
    return static_cast<double>(used_slot_count) / slot_count_;
  }

  Status sample_evictions() {
    LOCKSTEP_ASSIGN_OR_RETURN(ClusterInfo cluster, clients_.front()->get_cluster());
    evictions_.add_sample(std::move(cluster.metrics));
    return {};
  }

  Status wait_for_occupancy() {
    const TimePoint deadline = Clock::now() + kStartTimeout;
    while (true) {
      LOCKSTEP_RETURN_IF_ERROR(check_interruption());
      LOCKSTEP_RETURN_IF_ERROR(replace_ended_tasks());
      LOCKSTEP_ASSIGN_OR_RETURN(const double occupancy, measure_occupancy());
      if (occupancy >= options_.occupancy - kStartTolerance) {
        samples_.push_back(occupancy);
        return {};
      }
      if (Clock::now() > deadline) {
        return make_error(ErrorCode::kDeadlineExceeded,
                          "the background load reached an occupancy of {:.3f} instead of {:.3f}", occupancy,
                          options_.occupancy);
      }
      std::this_thread::sleep_for(kStartSampleInterval);
    }
  }

  Status maintain_occupancy(const std::stop_token& stop_token) {
    TimePoint next_sample_time = Clock::now() + kSampleInterval;
    while (!stop_token.stop_requested()) {
      LOCKSTEP_RETURN_IF_ERROR(replace_ended_tasks());
      std::this_thread::sleep_for(kControlInterval);
      if (Clock::now() < next_sample_time) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(const double occupancy, measure_occupancy());
      samples_.push_back(occupancy);
      if (samples_.size() % kSamplesPerEvictionSample == 0) LOCKSTEP_RETURN_IF_ERROR(sample_evictions());
      next_sample_time = Clock::now() + kSampleInterval;
    }
    return {};
  }

  Status stop_and_cancel_jobs() {
    thread_ = {};
    for (const auto& [job_id, client] : std::exchange(active_jobs_, {})) {
      LOCKSTEP_RETURN_IF_ERROR(client->cancel_job(job_id));
    }
    return thread_status_;
  }

  const BackgroundLoadOptions options_;
  const std::vector<std::unique_ptr<Client>> clients_;
  RandomEngine random_;
  DurationDistribution durations_;
  std::discrete_distribution<uint32_t> users_;

  uint32_t slot_count_ = 0;
  int64_t target_task_count_ = 0;
  int64_t job_task_count_ = 0;
  int64_t late_task_count_ = 0;  ///< Tasks that still ran after their predicted end, at the last sample.
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> end_times_;
  std::unordered_map<JobId, Client*> active_jobs_;

  TimePoint start_time_;
  uint64_t submitted_task_count_ = 0;
  std::vector<double> samples_;
  EvictionCounter evictions_;
  Status thread_status_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<BackgroundLoad>> BackgroundLoad::start(const BackgroundLoadOptions& options) {
  if (options.user_count == 0 || !(options.occupancy >= 0 && options.occupancy <= 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "user_count {} must be positive and occupancy {} in [0, 1]", options.user_count,
                      options.occupancy);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto clients,
                            connect_users(options.cluster_file, options.user_count, options.request_timeout));
  auto generator = std::make_unique<LoadGenerator>(options, std::move(clients));
  LOCKSTEP_RETURN_IF_ERROR(generator->fill_cluster());
  return generator;
}

}  // namespace lockstep::load
