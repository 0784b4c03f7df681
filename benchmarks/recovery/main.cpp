// The cost of checkpoints and faults for a gang with large state (docs/performance/recovery.md).
#include <CLI/CLI.hpp>
#include <csignal>

#include "large_state_gang.h"
#include "lockstep/client.h"
#include "lockstep/local_cluster.h"
#include "lockstep/program.h"
#include "utilities/unix_time.h"

namespace lockstep::recovery_benchmark {
namespace {

struct BenchmarkOptions {
  GangOptions gang;
  uint32_t node_count = 5;
  uint32_t slot_count = 2;
  uint32_t fault_count = 3;
  std::string fault = "kill";
};

struct RunResult {
  std::vector<RoundRecord> rounds;
  std::vector<double> fault_times;
  std::vector<AttemptInfo> attempts;

  double get_seconds() const { return rounds.back().end_time - rounds.front().start_time; }
};

/// Returns the speed of a run relative to the last third of its checkpoint intervals, in which no commit
/// should be pending. Two separate runs differ by more than the checkpoints cost.
double measure_checkpointing_speed(const RunResult& run, uint64_t interval) {
  double undisturbed_seconds = 0;
  double total_seconds = 0;
  const uint64_t tail_count = (interval + 2) / 3;
  for (uint64_t end = 2 * interval; end <= run.rounds.size(); end += interval) {
    const auto measure_last_rounds = [&](uint64_t count) {
      return run.rounds[end - 1].end_time - run.rounds[end - 1 - count].end_time;
    };
    undisturbed_seconds +=
        measure_last_rounds(tail_count) * static_cast<double>(interval) / static_cast<double>(tail_count);
    total_seconds += measure_last_rounds(interval);
  }
  return undisturbed_seconds / total_seconds;
}

class RecoveryBenchmark {
 public:
  RecoveryBenchmark(Client& client, BenchmarkOptions options)
      : client_(client), options_(std::move(options)) {}
  RecoveryBenchmark(const RecoveryBenchmark&) = delete;
  ~RecoveryBenchmark() {
    for (const pid_t pid : paused_pids_) kill(pid, SIGKILL);
  }

  Status run_benchmark() {
    GangOptions unsaved = options_.gang;
    unsaved.checkpoint_interval = 0;
    LOCKSTEP_ASSIGN_OR_RETURN(const RunResult plain, run_gang(unsaved, 0));
    fmt::print("without checkpoints: {:.2f} s\n", plain.get_seconds());
    LOCKSTEP_ASSIGN_OR_RETURN(const RunResult saved, run_gang(options_.gang, 0));
    double save_seconds = 0;
    for (const RoundRecord& record : saved.rounds) save_seconds += record.save_seconds;
    fmt::print("with checkpoints: {:.2f} s, of which {:.2f} s in save_checkpoint\n", saved.get_seconds(),
               save_seconds);
    interval_seconds_ = saved.get_seconds() * static_cast<double>(options_.gang.checkpoint_interval) /
                        static_cast<double>(options_.gang.round_count);
    LOCKSTEP_ASSIGN_OR_RETURN(const RunResult faulty, run_gang(options_.gang, options_.fault_count));
    if (saved.rounds.back().checksum != plain.rounds.back().checksum ||
        faulty.rounds.back().checksum != plain.rounds.back().checksum)
      return make_error(ErrorCode::kDataLoss, "the three runs have different final states");
    const double fault_seconds = print_faults(faulty) / options_.fault_count;
    fmt::print("with {} faults: {:.2f} s; the restart and the lost rounds take {:.2f} s for each\n",
               options_.fault_count, faulty.get_seconds(), fault_seconds);
    const double speed = measure_checkpointing_speed(saved, options_.gang.checkpoint_interval);
    fmt::print("speed with checkpoints, relative to the end of each interval: {:.1f}%\n", 100 * speed);
    fmt::print("speed with a fault a minute (projected): {:.1f}%\n", 100 * speed * (1 - fault_seconds / 60));
    return {};
  }

 private:
  Result<RunResult> run_gang(const GangOptions& gang, uint32_t fault_count) {
    Job job{.name = "recovery benchmark"};
    const StageIndex stage = job.add_stage({.kind = StageKind::kGang,
                                            .function = "large_state",
                                            .parameters = std::string(to_string_view(encode_value(gang))),
                                            .process_count = options_.node_count * options_.slot_count,
                                            .is_output = true});
    LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client_.submit_job(job));
    RunResult result;
    for (uint32_t index = 0; index < fault_count; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(inject_fault(job_id, index));
      result.fault_times.push_back(get_unix_time());
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, client_.wait_for_job(job_id, Duration::max()));
    LOCKSTEP_RETURN_IF_ERROR(info.error);
    result.attempts = info.stages[0].attempts;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client_.open_output(job_id, stage));
    LOCKSTEP_RETURN_IF_ERROR(output->visit_records([&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(result.rounds.emplace_back(), decode_value<RoundRecord>(record));
      return {};
    }));
    if (result.rounds.size() == gang.round_count && result.attempts.size() == fault_count + 1) return result;
    return make_error(ErrorCode::kInternal, "the run has {} rounds and {} attempts, expected {} and {}",
                      result.rounds.size(), result.attempts.size(), gang.round_count, fault_count + 1);
  }

  /// The faults are spread evenly over the rounds, and over the time between two acknowledgements.
  Status inject_fault(JobId job_id, uint32_t index) {
    const uint64_t round = options_.gang.round_count * (index + 1) / (options_.fault_count + 2);
    JobInfo job;
    for (bool is_due = false; !is_due;) {
      LOCKSTEP_ASSIGN_OR_RETURN(job, client_.wait_for_job(job_id, std::chrono::milliseconds(10)));
      const StageInfo& stage = job.stages[0];
      is_due = job.has_ended() || (stage.attempts.size() > index && stage.acknowledged_round >= round &&
                                   stage.acknowledged_round > stage.attempts.back().restored_round);
    }
    const double delay_seconds = interval_seconds_ * (index + 0.5) / options_.fault_count;
    LOCKSTEP_ASSIGN_OR_RETURN(job, client_.wait_for_job(job_id, from_seconds(delay_seconds)));
    LOCKSTEP_RETURN_IF_ERROR(job.error);
    if (job.has_ended())
      return make_error(ErrorCode::kInvalidArgument, "the job ended before fault {}; raise --rounds", index);
    LOCKSTEP_ASSIGN_OR_RETURN(job, client_.get_job(job_id));  // Only this call lists the ranks.
    const std::vector<ProcessInfo>& ranks = job.stages[0].attempts.back().ranks;
    return signal_victim(ranks.at(ranks.size() / 2));
  }

  Status signal_victim(const ProcessInfo& rank) {
    auto pid = static_cast<pid_t>(rank.pid);
    if (options_.fault != "rank") {
      LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client_.get_cluster());
      pid =
          static_cast<pid_t>(std::ranges::find(cluster.workers, rank.worker_id, &WorkerInfo::worker_id)->pid);
    }
    if (pid <= 0) return make_error(ErrorCode::kInternal, "rank {} has no process to fail", rank.index);
    if (options_.fault == "pause") paused_pids_.push_back(pid);
    return kill(pid, options_.fault == "pause" ? SIGSTOP : SIGKILL) == 0 ? Status()
                                                                         : make_errno_error("kill");
  }

  /// Returns the seconds that all faults have cost.
  static double print_faults(const RunResult& run) {
    double total_seconds = 0;
    for (size_t index = 0; index < run.fault_times.size(); ++index) {
      const auto first = std::ranges::find(run.rounds, index + 2, &RoundRecord::attempt_number);
      const double fault_time = run.fault_times[index];
      fmt::print(
          "fault {}: next allocation after {:.2f} s, first round after {:.2f} s, with a restore of {:.2f} s; "
          "{:.2f} s of rounds lost\n",
          index + 1, run.attempts[index + 1].allocation_time - fault_time, first->start_time - fault_time,
          first->restore_seconds, fault_time - std::prev(first)->end_time);
      total_seconds += first->start_time - std::prev(first)->end_time;
    }
    return total_seconds;
  }

  Client& client_;
  BenchmarkOptions options_;
  double interval_seconds_ = 0;
  std::vector<pid_t> paused_pids_;
};

Status run_on_new_cluster(const BenchmarkOptions& options) {
  if (options.gang.exchange_size_bytes > options.gang.state_size_bytes)
    return make_error(ErrorCode::kInvalidArgument, "--exchange-bytes exceeds --state-bytes");
  if (options.gang.round_count / 2 < options.gang.checkpoint_interval)
    return make_error(ErrorCode::kInvalidArgument, "--rounds must be at least twice --checkpoint-interval");
  LOCKSTEP_ASSIGN_OR_RETURN(const auto cluster,
                            TemporaryCluster::start({.worker_count = options.node_count + options.fault_count,
                                                     .slot_count = options.slot_count}));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = cluster->get_client_file()}));
  return RecoveryBenchmark(*client, options).run_benchmark();
}

int run_command(int argument_count, char** arguments) {
  BenchmarkOptions options;
  CLI::App app{"Runs one gang without checkpoints, with them, and with faults, on a temporary cluster"};
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.node_count)->check(CLI::PositiveNumber);
  app.add_option("--slots", options.slot_count, "Ranks of each node")->check(CLI::PositiveNumber);
  app.add_option("--state-bytes", options.gang.state_size_bytes, "Of each rank");
  app.add_option("--exchange-bytes", options.gang.exchange_size_bytes, "What each rank sends in a round");
  app.add_option("--passes", options.gang.pass_count, "Over the state, in each round");
  app.add_option("--rounds", options.gang.round_count)->check(CLI::PositiveNumber);
  app.add_option("--checkpoint-interval", options.gang.checkpoint_interval)->check(CLI::PositiveNumber);
  app.add_option("--faults", options.fault_count)->check(CLI::PositiveNumber);
  app.add_option("--fault", options.fault, "Kill a worker, pause one, or kill a rank")
      ->check(CLI::IsMember({"kill", "pause", "rank"}));
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = run_on_new_cluster(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.to_string());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace lockstep::recovery_benchmark

int main(int argument_count, char** arguments) {
  using namespace lockstep::recovery_benchmark;
  lockstep::serve_functions({.gang_functions = {{"large_state", run_large_state_gang}}});
  return run_command(argument_count, arguments);
}
