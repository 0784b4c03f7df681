// Measures the time that the production CoordinatorCore needs per second of a simulated large cluster.
// Sockets, TLS and etcd are simulated, so their costs are not included.
#include <CLI/CLI.hpp>

#include "common/allocator.h"
#include "simulation/model/job_generator.h"
#include "simulation/model/simulated_client.h"
#include "simulation/model/simulated_cluster.h"

namespace lockstep::simulation {
namespace {

constexpr uint32_t kWorkerSlotCount = 8;
constexpr uint32_t kUserCount = 30;
constexpr uint32_t kJobTaskCount = 100;
constexpr double kOccupancy = 0.7;
constexpr Duration kPhaseDuration = 10s;

class LoadBenchmark {
 public:
  /// Log-uniform durations between 0.54 and 1.67 times `mean_task_seconds` have that mean.
  LoadBenchmark(uint32_t worker_count, double mean_task_seconds)
      : cluster_(kernel_, {.slot_counts = std::vector(worker_count, kWorkerSlotCount),
                           .minimum_task_duration = from_seconds(0.54 * mean_task_seconds),
                           .maximum_task_duration = from_seconds(1.67 * mean_task_seconds)}),
        job_interval_(from_seconds(kJobTaskCount * mean_task_seconds /
                                   (kOccupancy * worker_count * kWorkerSlotCount))) {
    for (uint32_t index = 0; index < kUserCount; ++index)
      clients_.emplace_back(cluster_.world, fmt::format("user-{}", index));
  }

  /// Returns whether all invariants have held, and no step has exceeded `limit_seconds`.
  bool run_phases(uint32_t gang_rank_count, double limit_seconds) {
    fmt::print("{:<26}{:>8}{:>18}{:>10}{:>16}{:>16}\n", "10 s of", "cores", "longest step (ms)", "frames/s",
               "task starts/s", "transactions/s");
    measure_phase("registration");
    measure_phase("idle workers");
    submit_task_jobs();
    kernel_.run_for(cluster_.world.shape.maximum_task_duration);
    measure_phase("tasks");
    submit_job(proto::STAGE_KIND_GANG,
               std::min<uint32_t>(gang_rank_count, cluster_.workers.size() * kWorkerSlotCount));
    measure_phase("tasks and a large gang");
    cluster_.crash_coordinator(0, 100ms);
    kernel_.run_until([&] { return cluster_.coordinators[0] != nullptr; }, kPhaseDuration);
    measure_phase("tasks and a failover");
    fmt::print(stderr, "{}", kernel_.get_violation());
    return kernel_.get_violation().empty() && to_seconds(longest_step_duration_) <= limit_seconds;
  }

 private:
  void submit_job(proto::StageKind kind, uint32_t process_count) {
    const std::string name = std::to_string(++job_count_);
    proto::ClientRequest request;
    request.mutable_submit_job()->set_submission_key(name);
    *request.mutable_submit_job()->mutable_spec() = make_single_stage_job(name, kind, process_count);
    kernel_.draw_element(clients_).send_request(
        std::move(request), [this](const proto::ClientResponse& response) {
          kernel_.check_invariant(response.job_id() != 0, "a job was refused: {}",
                                  response.error().message());
        });
  }

  void submit_task_jobs() {
    submit_job(proto::STAGE_KIND_TASK, kJobTaskCount);
    kernel_.schedule_action(job_interval_, [this] { submit_task_jobs(); });
  }

  void measure_phase(std::string_view name) {
    const auto count_task_starts = [&] { return BranchCounts(kernel_.get_branch_counts())["task started"]; };
    const uint64_t earlier_start_count = count_task_starts();
    SimulatedCoordinator& coordinator = *cluster_.coordinators[0];
    coordinator.take_load();
    kernel_.run_for(kPhaseDuration);
    const SimulatedCoordinator::Load load = coordinator.take_load();
    longest_step_duration_ = std::max(longest_step_duration_, load.longest_step_duration);
    const auto compute_rate = [](auto total) {
      return static_cast<double>(total) / to_seconds(kPhaseDuration);
    };
    fmt::print("{:<26}{:>8.3f}{:>18.1f}{:>10.0f}{:>16.0f}{:>16.1f}\n", name,
               compute_rate(to_seconds(load.busy_duration)), 1000 * to_seconds(load.longest_step_duration),
               compute_rate(load.frame_count), compute_rate(count_task_starts() - earlier_start_count),
               compute_rate(load.transaction_count));
    std::fflush(stdout);
  }

  Kernel kernel_{/*seed=*/1, /*prints_trace=*/false};
  SimulatedCluster cluster_;
  Duration job_interval_;
  std::deque<SimulatedClient> clients_;
  uint64_t job_count_ = 0;
  Duration longest_step_duration_{};
};

}  // namespace
}  // namespace lockstep::simulation

int main(int argument_count, char** arguments) {
  uint32_t worker_count = 1400;
  double mean_task_seconds = 20;
  uint32_t gang_rank_count = 3200;
  double limit_seconds = 0.1;
  CLI::App application("Measures the coordinator's core on a simulated cluster that is 70% busy");
  application.option_defaults()->always_capture_default();
  application.add_option("--workers", worker_count, "Workers of 8 slots")->check(CLI::Range(4, 50'000));
  application.add_option("--mean-task-seconds", mean_task_seconds, "The mean duration of a task")
      ->check(CLI::Range(0.1, 60.0));
  application.add_option("--gang-ranks", gang_rank_count, "The size of the large gang")
      ->check(CLI::PositiveNumber);
  application.add_option("--limit-seconds", limit_seconds, "A longer step fails the benchmark");
  CLI11_PARSE(application, argument_count, arguments);

  lockstep::disable_deferred_coalescing();
  lockstep::simulation::LoadBenchmark benchmark(worker_count, mean_task_seconds);
  return benchmark.run_phases(gang_rank_count, limit_seconds) ? EXIT_SUCCESS : EXIT_FAILURE;
}
