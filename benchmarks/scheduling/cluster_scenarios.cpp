// Checks the scheduler's requirements on a local cluster of real processes under the background load.
#include <CLI/CLI.hpp>
#include <csignal>
#include <future>

#include "load/background_load.h"
#include "load/coordinator_load.h"
#include "load/schedule_trace.h"
#include "load/sleep_jobs.h"

namespace lockstep::load {
namespace {

using namespace std::chrono_literals;

constexpr Duration kScenarioTimeout = 40s;
constexpr Duration kSmallGangDuration = 2s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kRecoveryLimit = 10s;
constexpr Duration kSteadyDuration = 10s;
constexpr uint32_t kEmptyTasksPerSlot = 10;

/// A description of the measurements, or the violated requirement.
using Outcome = Result<std::string>;

Outcome check_requirement(bool is_met, std::string description) {
  if (!is_met) return Status(ErrorCode::kFailedPrecondition, std::move(description));
  return description;
}

const std::vector<AttemptInfo>& get_attempts(const JobInfo& job) { return job.stages.at(0).attempts; }

class ScenarioRunner {
 public:
  ScenarioRunner(std::vector<std::unique_ptr<Client>> users, uint32_t slot_count)
      : users_(std::move(users)),
        client_(*users_.back()),
        slot_count_(slot_count),
        large_rank_count_(compute_largest_gang_size(slot_count)) {}

  Outcome measure_steady_load() {
    LOCKSTEP_ASSIGN_OR_RETURN(const CoordinatorLoad load, measure_coordinator_load(client_, [] {
                                std::this_thread::sleep_for(kSteadyDuration);
                                return Status();
                              }));
    return format_coordinator_load(load);
  }

  /// Each gang needs two thirds of the free slots.
  Outcome run_competing_gangs() {
    const uint32_t rank_count = std::max(slot_count_ / 5, 1U);
    const auto run_gang = [&](Client* user) { return run_whole_gang(*user, rank_count); };
    auto first_result = std::async(std::launch::async, run_gang, users_[0].get());
    LOCKSTEP_ASSIGN_OR_RETURN(const double second_seconds, run_gang(users_[1].get()));
    LOCKSTEP_ASSIGN_OR_RETURN(const double first_seconds, first_result.get());
    return fmt::format("2 x {} ranks finished, never partial or aborted; queued {:.2f} s and {:.2f} s",
                       rank_count, first_seconds, second_seconds);
  }

  /// Small gangs arrive at a rate that demands 45% of the slots, of which 30% are free.
  Outcome run_large_gang_among_small_jobs() {
    std::atomic<bool> is_supplying = true;
    auto supply = std::async(std::launch::async, [&] { return supply_small_gangs(is_supplying); });
    std::this_thread::sleep_for(2 * kSmallGangDuration);
    const Result<double> queue_seconds = run_whole_gang(client_, large_rank_count_);
    is_supplying = false;
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t small_gang_count, supply.get());
    LOCKSTEP_RETURN_IF_ERROR(queue_seconds.status());
    return fmt::format("{} ranks queued {:.2f} s among {} small gangs", large_rank_count_, *queue_seconds,
                       small_gang_count);
  }

  Outcome pause_one_rank() {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const JobId job_id, client_.submit_job(make_sleeping_gang_job(large_rank_count_, kScenarioTimeout)));
    LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, wait_for_running_attempt(job_id, 1));
    const TimePoint fault_time = Clock::now();
    kill(static_cast<pid_t>(get_attempts(job)[0].ranks[large_rank_count_ / 2].pid), SIGSTOP);
    LOCKSTEP_ASSIGN_OR_RETURN(job, wait_until(job_id, [](const JobInfo& info) {
                                return get_attempts(info)[0].state == AttemptState::kFenced &&
                                       get_attempts(info)[0].release_time > 0;
                              }));
    const Duration abort_duration = Clock::now() - fault_time;
    LOCKSTEP_ASSIGN_OR_RETURN(job, wait_for_running_attempt(job_id, 2));
    const Duration retry_duration = Clock::now() - fault_time;
    LOCKSTEP_RETURN_IF_ERROR(client_.cancel_job(job_id));
    return check_requirement(
        abort_duration <= kRecoveryLimit,
        fmt::format("{} ranks aborted after {:.2f} s, running again after {:.2f} s", large_rank_count_,
                    to_seconds(abort_duration), to_seconds(retry_duration)));
  }

  Outcome kill_leader() {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobId gang_id, client_.submit_job(make_sleeping_gang_job(
                                                       std::max(slot_count_ / 4, 1U), kScenarioTimeout)));
    LOCKSTEP_RETURN_IF_ERROR(wait_for_running_attempt(gang_id, 1).status());
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<JobInfo> jobs_before, client_.list_jobs());
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client_.get_cluster());
    const auto leader = std::ranges::find_if(cluster.coordinators, &CoordinatorInfo::is_leader);
    LOCKSTEP_CHECK(leader != cluster.coordinators.end() && leader->pid != 0);

    const TimePoint fault_time = Clock::now();
    kill(static_cast<pid_t>(leader->pid), SIGKILL);
    LOCKSTEP_ASSIGN_OR_RETURN(const JobId probe_id,
                              client_.submit_job(make_sleeping_task_job(std::array{Duration{}})));
    LOCKSTEP_RETURN_IF_ERROR(wait_for_success(client_, probe_id, kScenarioTimeout).status());
    const Duration resume_duration = Clock::now() - fault_time;

    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<JobInfo> jobs_after, client_.list_jobs());
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo gang, client_.get_job(gang_id));
    LOCKSTEP_RETURN_IF_ERROR(client_.cancel_job(gang_id));
    const bool keeps_jobs =
        std::ranges::includes(jobs_after, jobs_before, {}, &JobInfo::job_id, &JobInfo::job_id);
    const bool keeps_gang = get_attempts(gang)[0].state == AttemptState::kRunning;
    return check_requirement(
        resume_duration <= kRecoveryLimit && keeps_jobs && keeps_gang,
        fmt::format("a new job finished after {:.2f} s; all {} jobs kept: {}; running gang kept: {}",
                    to_seconds(resume_duration), jobs_before.size(), keeps_jobs, keeps_gang));
  }

  Outcome measure_task_starts() {
    LOCKSTEP_ASSIGN_OR_RETURN(const CoordinatorLoad load,
                              measure_empty_tasks(client_, kEmptyTasksPerSlot * slot_count_));
    return format_coordinator_load(load);
  }

  /// No node has been failed since `initial_cluster`, so any election or worker loss is a false detection.
  Outcome check_stability(const ClusterInfo& initial_cluster) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client_.get_cluster());
    const auto compute_increase = [&](const std::string& name) {
      return cluster.metrics.at(name) - initial_cluster.metrics.at(name);
    };
    if (compute_increase("lockstep_leader_epoch") != 0) return check_requirement(false, "the leader changed");
    const double loss_count = compute_increase("lockstep_worker_losses_total");
    return check_requirement(loss_count == 0,
                             fmt::format("no election, {} workers declared lost", loss_count));
  }

 private:
  Result<JobInfo> wait_until(JobId job_id, const std::function<bool(const JobInfo&)>& is_reached) {
    for (const TimePoint deadline = Clock::now() + kScenarioTimeout;;
         std::this_thread::sleep_for(kPollInterval)) {
      LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, client_.get_job(job_id));
      if (is_reached(job)) return job;
      if (job.has_ended() || Clock::now() > deadline) {
        return make_error(ErrorCode::kDeadlineExceeded, "job {} is {}: {}{}", job_id, to_string(job.state),
                          job.wait_reason, job.error.message());
      }
    }
  }

  Result<JobInfo> wait_for_running_attempt(JobId job_id, size_t attempt_number) {
    return wait_until(job_id, [&](const JobInfo& job) {
      if (get_attempts(job).size() != attempt_number) return false;
      const AttemptInfo& attempt = get_attempts(job).back();
      return attempt.state == AttemptState::kRunning &&
             std::ranges::count(attempt.ranks, 0U, &ProcessInfo::pid) == 0;
    });
  }

  /// Returns the queue time in seconds. Fails if the gang ever holds only some of its slots, or is aborted.
  Result<double> run_whole_gang(Client& user, uint32_t rank_count) {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, user.submit_job(make_plain_gang_job(rank_count, 2s)));
    const auto is_partial = [&](const JobInfo& job) {
      return job.used_slot_count != 0 && job.used_slot_count != rank_count;
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, wait_until(job_id, [&](const JobInfo& info) {
                                return is_partial(info) || info.state == JobState::kSucceeded;
                              }));
    if (is_partial(job))
      return make_error(ErrorCode::kInternal, "job {} holds {} of {} slots", job_id, job.used_slot_count,
                        rank_count);
    const AttemptInfo& attempt = get_attempts(job).at(0);
    if (attempt.state != AttemptState::kCommitted)
      return make_error(ErrorCode::kAborted, "job {} was aborted without a fault: {}", job_id,
                        attempt.abort_reason);
    return attempt.allocation_time - job.submit_time;
  }

  /// Returns the number of gangs, which it has cancelled.
  Result<size_t> supply_small_gangs(const std::atomic<bool>& is_supplying) {
    const uint32_t rank_count = std::max(slot_count_ / 200, 2U);
    const Duration interval =
        from_seconds(to_seconds(kSmallGangDuration) * rank_count / (0.45 * slot_count_));
    const auto get_user = [&](size_t job_index) -> Client& {
      return *users_[job_index % (users_.size() - 1)];
    };
    std::vector<JobId> job_ids;
    for (TimePoint time = Clock::now(); is_supplying; std::this_thread::sleep_until(time += interval)) {
      LOCKSTEP_ASSIGN_OR_RETURN(
          const JobId job_id,
          get_user(job_ids.size()).submit_job(make_plain_gang_job(rank_count, kSmallGangDuration)));
      job_ids.push_back(job_id);
    }
    for (size_t index = 0; index < job_ids.size(); ++index)
      LOCKSTEP_RETURN_IF_ERROR(get_user(index).cancel_job(job_ids[index]));
    return job_ids.size();
  }

  std::vector<std::unique_ptr<Client>> users_;
  Client& client_;
  uint32_t slot_count_;
  uint32_t large_rank_count_;
};

Outcome stop_background_load(BackgroundLoad& load) {
  LOCKSTEP_ASSIGN_OR_RETURN(const OccupancyReport report, load.stop());
  return fmt::format("mean {:.1f}% of the slots ({:.1f}% to {:.1f}%), {:.0f} task starts/s",
                     100 * report.mean, 100 * report.minimum, 100 * report.maximum,
                     report.task_starts_per_second);
}

/// Prints each outcome, and returns whether all requirements are met.
Result<bool> run_scenarios(const BackgroundLoadOptions& load_options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto load, BackgroundLoad::start(load_options));
  LOCKSTEP_ASSIGN_OR_RETURN(auto users, connect_users(load_options.cluster_file, load_options.user_count));
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, users.front()->get_cluster());
  ScenarioRunner runner(std::move(users), count_live_slots(cluster));
  bool are_all_met = true;
  const auto print_outcome = [&](std::string_view name, const Outcome& outcome) {
    are_all_met &= outcome.ok();
    fmt::print("{:<16} {:<4} {}\n", name, outcome.ok() ? "ok" : "FAIL",
               outcome.ok() ? *outcome : outcome.status().message());
    std::fflush(stdout);
  };
  print_outcome("steady load", runner.measure_steady_load());
  print_outcome("competing gangs", runner.run_competing_gangs());
  print_outcome("no starvation", runner.run_large_gang_among_small_jobs());
  print_outcome("paused rank", runner.pause_one_rank());
  print_outcome("empty tasks", runner.measure_task_starts());
  print_outcome("stability", runner.check_stability(cluster));
  print_outcome("failover", runner.kill_leader());
  print_outcome("background", stop_background_load(*load));
  return are_all_met;
}

}  // namespace
}  // namespace lockstep::load

int main(int argument_count, char** arguments) {
  lockstep::serve_functions(lockstep::load::make_load_function_registry());
  lockstep::load::BackgroundLoadOptions options;
  CLI::App application("Checks scheduling scenarios while other jobs hold 70% of the slots");
  application
      .add_option(
          "--cluster", options.cluster_file,
          "The client.toml of a disposable cluster on this host with 3 coordinators; its leader is killed")
      ->required();
  application.add_option("--seed", options.seed, "The seed of the background load");
  CLI11_PARSE(application, argument_count, arguments);

  const lockstep::Result<bool> are_all_met = lockstep::load::run_scenarios(options);
  if (!are_all_met.ok()) fmt::print(stderr, "{}\n", are_all_met.status().message());
  return are_all_met.ok() && *are_all_met ? EXIT_SUCCESS : EXIT_FAILURE;
}
