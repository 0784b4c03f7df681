#include "simulation/model/scenario.h"

#include <numeric>

#include "simulation/model/fault_injector.h"
#include "simulation/model/job_generator.h"

namespace lockstep::simulation {
namespace {

constexpr Duration kStartPhaseDuration = 3s;
constexpr Duration kFaultPhaseDuration = 20s;
constexpr Duration kFirstPageOutDelay = 12s;
constexpr Duration kCompletionTimeout = 240s;
constexpr Duration kConvergenceTimeout = 120s;

ClusterShape draw_cluster_shape(Kernel& kernel, const ScenarioOptions& options) {
  ClusterShape shape{.coordinator_count = kernel.draw_boolean(0.7) ? 3U : 1U,
                     .replication_factor = kernel.draw_integer(2, 3)};
  // A gang's tree has inner nodes from 10 workers on, and three levels below its root from 74.
  const bool is_large = kernel.draw_boolean(0.1);
  shape.slot_counts.resize(is_large ? (kernel.draw_boolean(0.05) ? 100 : 13) : kernel.draw_integer(4, 6));
  for (uint32_t& slot_count : shape.slot_counts) slot_count = is_large ? 1 : kernel.draw_integer(1, 3);
  if (options.has_storage_faults) shape.stream_replication_factor = kernel.draw_integer(2, 3);
  shape.pages_out_datasets = kernel.draw_boolean(0.25);
  shape.commits_in_pages = kernel.draw_boolean(0.4);
  return shape;
}

class Scenario {
 public:
  Scenario(Kernel& kernel, const ScenarioOptions& options)
      : kernel_(kernel),
        options_(options),
        job_count_(kernel.draw_integer(2, 5) + (options.has_accounts ? 4 : 0)) {}

  void run_phases() {
    // A coordinator refuses a gang that exceeds the workers that have ever registered.
    kernel_.run_for(kStartPhaseDuration);
    faults_.emplace(cluster_, clients_[0], jobs_, kFaultPhaseDuration, options_.has_storage_faults);
    for (size_t index = 0; index < job_count_; ++index) {
      kernel_.schedule_action(kernel_.draw_duration(500ms, kFaultPhaseDuration), [this] { add_job(); });
    }
    if (options_.has_accounts) {
      for (const Duration delay : {Duration(), kernel_.draw_duration(1s, kFaultPhaseDuration)})
        kernel_.schedule_action(delay, [this] { change_accounts(); });
    }
    wait_until_resolved([this] { return find_unfinished_job(); }, kCompletionTimeout);
    wait_until_resolved([this] { return find_leak_or_missing_replica(); }, kConvergenceTimeout);
    if (cluster_.world.shape.pages_out_datasets) run_paging_phase();
    for (JobWorkload& job : jobs_) job.repeat_final_reads();
    check_job_count();
    wait_until_resolved([this] { return find_unfinished_job(); }, kCompletionTimeout);
  }

 private:
  void add_job() {
    const std::string name = fmt::format("workload-{}", jobs_.size());
    const auto generate_job = kernel_.draw_boolean(0.4) ? generate_stream_job : generate_batch_job;
    SimulatedClient& client = kernel_.draw_element(clients_);
    proto::JobSpec spec = generate_job(cluster_.world, name);
    if (options_.has_accounts) add_contention(cluster_.world, spec);
    for (proto::Stage& stage : *spec.mutable_stages()) {
      if (stage.is_output() && cluster_.world.shape.pages_out_datasets)
        stage.set_saved_name(fmt::format("{}/{}", name, stage.name()));
    }
    jobs_.emplace_back(cluster_.world, client, std::move(spec));
  }

  /// The saved outputs are paged out, and reads page some of them in again, while faults occur.
  void run_paging_phase() {
    kernel_.run_for(kFirstPageOutDelay);
    paging_faults_.emplace(cluster_, clients_[0], jobs_, kFaultPhaseDuration, options_.has_storage_faults);
    for (size_t index = 0; index < job_count_; ++index) {
      kernel_.schedule_action(kernel_.draw_duration(1ms, kFaultPhaseDuration), [this] {
        jobs_[kernel_.draw_integer(0, job_count_ - 1)].repeat_final_reads();
      });
    }
    wait_until_resolved([this] { return find_unfinished_job(); }, kCompletionTimeout);
    wait_until_resolved([this] { return find_leak_or_missing_replica(); }, kConvergenceTimeout);
  }

  /// A refusal, because the guarantees exceed the slots, is as good a case as any other.
  void change_accounts() {
    const std::vector<uint32_t>& slot_counts = cluster_.world.shape.slot_counts;
    for (const char* user : {"first", "second"}) {
      proto::ClientRequest request;
      proto::Account& account = *request.mutable_set_account();
      account.set_name(user);
      account.add_users(user);
      account.set_guaranteed_slot_count(
          kernel_.draw_integer(0, std::reduce(slot_counts.begin(), slot_counts.end()) * 2 / 3));
      cluster_.world.causes.record_guarantee();
      clients_[0].send_request(request, [](const proto::ClientResponse&) {});
    }
  }

  /// `find_problem` returns a description, or an empty string once there is no problem.
  void wait_until_resolved(const std::function<std::string()>& find_problem, Duration timeout) {
    if (kernel_.run_until([&] { return find_problem().empty(); }, timeout)) return;
    kernel_.check_invariant(false, "liveness: {}", find_problem());
  }

  std::string find_unfinished_job() const {
    if (!faults_->has_finished() || (paging_faults_ && !paging_faults_->has_finished()))
      return "faults are active";
    const auto job = std::ranges::find_if_not(jobs_, &JobWorkload::is_finished);
    return job == jobs_.end() ? "" : job->describe_progress();
  }

  std::string find_leak_or_missing_replica() const {
    std::map<storage::BlockKey, uint32_t> replica_counts;
    for (const JobWorkload& job : jobs_) {
      for (const storage::BlockKey key : job.list_output_blocks()) replica_counts[key] = 0;
    }
    for (const auto& [worker_id, worker] : cluster_.workers) {
      if (!worker || !worker->is_idle())
        return fmt::format("worker {} is not registered and idle", worker_id);
      for (const auto& [key, replica] : cluster_.disks.at(worker_id).replicas) {
        if (!replica_counts.contains(key))
          return fmt::format("worker {} keeps garbage block {}", worker_id, storage::format_block_key(key));
        replica_counts[key] += replica.is_synced() && !replica.is_corrupt ? 1 : 0;
      }
    }
    for (const auto& [key, count] : replica_counts) {
      if (count < cluster_.world.shape.replication_factor)
        return fmt::format("output block {} has {} replicas", storage::format_block_key(key), count);
    }
    return {};
  }

  void check_job_count() {
    proto::ClientRequest request;
    request.mutable_list_jobs();
    clients_[0].send_request(request, [this](const proto::ClientResponse& response) {
      kernel_.check_invariant(std::cmp_equal(response.jobs().jobs_size(), job_count_),
                              "{} submissions created {} jobs", job_count_, response.jobs().jobs_size());
    });
  }

  Kernel& kernel_;
  ScenarioOptions options_;
  size_t job_count_;
  SimulatedCluster cluster_{kernel_, draw_cluster_shape(kernel_, options_)};
  std::array<SimulatedClient, 2> clients_{{{cluster_.world, "first"}, {cluster_.world, "second"}}};
  std::deque<JobWorkload> jobs_;
  std::optional<FaultInjector> faults_;
  std::optional<FaultInjector> paging_faults_;
};

}  // namespace

ScenarioResult run_scenario(uint64_t seed, const ScenarioOptions& options) {
  Kernel kernel(seed, options.prints_trace);
  Scenario(kernel, options).run_phases();
  return {kernel.get_violation(), kernel.get_step_count(), kernel.get_branch_counts()};
}

}  // namespace lockstep::simulation
