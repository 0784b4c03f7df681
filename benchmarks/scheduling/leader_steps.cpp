// Measures the CPU time of the longest call of the production CoordinatorCore in each phase of a large job.
// Workers and etcd answer at once, so sockets and TLS are not included.
#include <CLI/CLI.hpp>
#include <ranges>

#include "common/allocator.h"
#include "common/cpu_time.h"
#include "coordinator/core/coordinator_core.h"
#include "instant_worker.h"
#include "metadata/leader_election.h"
#include "metadata/memory_store.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSlotCount = 8;
constexpr Duration kTickInterval = 50ms;
constexpr int kTicksPerHeartbeat = 10;
constexpr int kTicksPerCheckpoint = 7;
/// Asio handles up to this many ready sockets before the posted call of take_effects.
constexpr size_t kBatchMessageCount = 128;
constexpr char kSavedName[] = "output";
constexpr ConnectionId kClientConnectionId{UINT64_MAX};

struct Options {
  uint32_t worker_count = 1400;
  uint32_t task_count = 1'000'000;
  uint32_t partition_count = 0;
  bool is_output = false;
  bool is_saved = false;
  uint32_t gang_node_count = 0;
  double limit_seconds = 0.1;
};

class StepBenchmark {
 public:
  explicit StepBenchmark(const Options& options) : options_(options) {
    for (uint32_t worker_id = 1; worker_id <= options.worker_count; ++worker_id)
      workers_.emplace_back(worker_id, kSlotCount);
  }

  /// Returns whether no step has exceeded the limit.
  bool run_phases() {
    fmt::print("{:<24}{:>8}{:>12}{:>19}  {}\n", "Phase", "ticks", "CPU (s)", "longest step (ms)", "call");
    fail_over();
    run_phase("registration", [&] { return tick_count_ > 20; });
    submit_job();
    options_.gang_node_count > 0 ? run_gang_phases() : run_task_phases();
    return !has_slow_step_;
  }

 private:
  void run_gang_phases() {
    const auto run_checkpoints = [&](std::string_view name) {
      const uint64_t final_round = find_acknowledged_round() + 10;
      run_phase(name, [&] { return find_acknowledged_round() >= final_round; });
    };
    run_checkpoints("launch, checkpoints");
    fail_over();
    run_checkpoints("failover, checkpoints");
    // The loss of a tenth of the workers. The nodes of the gang have the lowest IDs.
    silent_worker_count_ = options_.worker_count / 10;
    run_phase(
        "loss, retry", [&] { return tick_count_ > 100; }, /*finishes_work=*/false);
    run_phase(
        "repair, deletion", [&] { return tick_count_ > 300; }, /*finishes_work=*/false);
    LOCKSTEP_CHECK(find_acknowledged_round() >= 20);
  }

  uint64_t find_acknowledged_round() const {
    return std::ranges::max(workers_ | std::views::drop(silent_worker_count_) |
                            std::views::transform(&InstantWorker::get_acknowledged_round));
  }

  void run_task_phases() {
    const size_t total_count = options_.task_count + options_.partition_count;
    run_phase("90% of the tasks", [&] { return finished_count_ >= total_count * 9 / 10; });
    fail_over();
    run_phase(
        "failover", [&] { return !is_recovering_ && tick_count_ > 20; }, /*finishes_work=*/false);
    wait_for_job();
    run_phase("the last tasks, the end", [&] { return job_ && tick_count_ > 20; });
    LOCKSTEP_CHECK(job_->state() == proto::JOB_STATE_SUCCEEDED);
    if (options_.is_output) read_output();
    proto::ClientRequest request;
    request.mutable_delete_job_output()->set_job_id(job_->job_id());
    if (options_.is_saved) {
      storage::wire::CatalogRequest deletion;
      deletion.set_dataset_name(kSavedName);
      deletion.set_delete_dataset(true);
      request.mutable_storage()->set_body(deletion.SerializeAsString());
    }
    send_request(request);
    run_phase("deletion", [&] {
      return std::ranges::count(workers_, 0, &InstantWorker::get_replica_count) == std::ssize(workers_);
    });
    fmt::print("{} tasks have run for {}\n", finished_count_, total_count);
  }

  void read_output() {
    proto::ClientRequest request;
    request.mutable_get_output()->set_job_id(job_->job_id());
    request.mutable_get_output()->set_stage_index(options_.partition_count > 0 ? 1 : 0);
    do {
      request.mutable_get_output()->set_cursor(next_cursor_);
      send_request(request);
    } while (next_cursor_ != 0);
    std::ranges::sort(output_writer_ids_);
    for (const bool holds_lease : {true, true, false}) {
      storage::wire::CatalogRequest renewal;
      auto& writer_ids = *renewal.mutable_leases()->mutable_writer_ids();
      if (holds_lease) writer_ids.Add(output_writer_ids_.begin(), output_writer_ids_.end());
      request.mutable_storage()->set_body(renewal.SerializeAsString());
      send_request(request);
    }
    run_phase("reading the output", [&] { return tick_count_ > 400; });
  }

  template <typename Function>
  void measure_step(const char* name, const Function& step) {
    const double start_seconds = get_thread_cpu_seconds();
    step();
    const double seconds = get_thread_cpu_seconds() - start_seconds;
    cpu_seconds_ += seconds;
    longest_step_ = std::max(longest_step_, {seconds, name});
  }

  void run_phase(std::string_view name, const std::function<bool()>& is_done, bool finishes_work = true) {
    for (; !is_done(); ++tick_count_) run_tick(finishes_work);
    fmt::print("{:<24}{:>8}{:>12.2f}{:>19.1f}  {}\n", name, std::exchange(tick_count_, 0),
               std::exchange(cpu_seconds_, 0), 1000 * longest_step_.first, longest_step_.second);
    has_slow_step_ |= std::exchange(longest_step_, {}).first > options_.limit_seconds;
  }

  /// The leader loads its records on another thread, so that is not a step.
  void fail_over() {
    const Revision epoch =
        database_.execute_transaction({.puts = {{compare_leader_epoch(0).key, "leader"}}}).revision;
    core_.reset();
    core_ = CoordinatorCore::load({.epoch = epoch, .seed = epoch}, database_.read_prefix(""), now_).value();
    is_recovering_ = true;
    proto::ClientRequest request;
    request.mutable_open_session()->set_session_id(1);
    send_request(request);
    for (InstantWorker& worker : workers_) worker.send_registration();
  }

  void submit_job() {
    proto::ClientRequest request;
    proto::JobSpec& spec = *request.mutable_submit_job()->mutable_spec();
    spec.add_programs()->add_arguments("program");
    proto::Stage* stage = spec.add_stages();
    stage->set_name("map");
    stage->set_process_count(options_.task_count);
    stage->set_output_partition_count(options_.partition_count);
    if (options_.partition_count > 0) {
      stage = spec.add_stages();
      stage->set_name("reduce");
      stage->add_inputs()->set_stage_index(0);
    }
    if (options_.gang_node_count > 0) {
      stage->set_kind(proto::STAGE_KIND_GANG);
      stage->set_process_count(options_.gang_node_count * kSlotCount);
    }
    stage->set_is_output(options_.is_output);
    if (options_.is_saved) stage->set_saved_name(kSavedName);
    send_request(request);
  }

  void wait_for_job() {
    proto::ClientRequest request;
    request.mutable_get_job()->set_job_id(1);
    request.mutable_get_job()->set_wait_seconds(1e6);
    send_request(request);
  }

  void send_request(const proto::ClientRequest& request) {
    measure_step("request",
                 [&] { core_->handle_client_request(kClientConnectionId, {"user"}, request, now_); });
    apply_effects();
  }

  void run_tick(bool finishes_work) {
    now_ += kTickInterval;
    measure_step("tick", [&] { core_->advance_time(now_); });
    apply_effects();
    size_t message_count = 0;
    for (uint32_t index = silent_worker_count_; index < workers_.size(); ++index) {
      if ((index + tick_count_) % kTicksPerHeartbeat == 0) workers_[index].send_heartbeat();
      if (finishes_work) finished_count_ += workers_[index].finish_tasks(workers_);
      if (finishes_work && tick_count_ % kTicksPerCheckpoint == 0)
        workers_[index].commit_checkpoint(workers_);
      for (const proto::WorkerMessage& message : workers_[index].take_messages()) {
        measure_step("message", [&, bytes = message.SerializeAsString()] {
          proto::WorkerMessage parsed;
          parsed.ParseFromString(bytes);
          core_->handle_worker_message({index + 1}, parsed, now_);
        });
        if (++message_count % kBatchMessageCount == 0) apply_effects();
      }
    }
    apply_effects();
  }

  void apply_effects() {
    CoordinatorEffects effects;
    do {
      measure_step("effects", [&] { effects = core_->take_effects(); });
      LOCKSTEP_CHECK(effects.stop_reason.ok());
      for (const std::string& line : effects.log_lines)
        is_recovering_ &= !line.starts_with("recovery finished");
      for (const CoordinatorEffects::OutgoingFrame& frame : effects.frames) deliver_frame(frame);
      if (!effects.transaction) continue;
      const TransactionResult result = database_.execute_transaction(*effects.transaction);
      measure_step("transaction", [&] { core_->handle_transaction_result(result, now_); });
    } while (effects.transaction || effects.has_backlog);
  }

  void deliver_frame(const CoordinatorEffects::OutgoingFrame& frame) {
    if (frame.connection_id == kClientConnectionId) {
      proto::ClientResponse response;
      LOCKSTEP_CHECK(response.ParseFromString(frame.bytes) && response.error().code() == 0);
      if (response.has_job()) job_ = response.job();
      if (response.has_manifest()) next_cursor_ = response.next_cursor();
      for (const proto::Part& part : response.manifest().parts())
        output_writer_ids_.push_back(part.block().id().writer_id());
      return;
    }
    proto::CoordinatorMessage message;
    message.ParseFromString(frame.bytes);
    for (const proto::Command& command : message.commands())
      workers_[frame.connection_id.value - 1].handle_command(command);
  }

  const Options options_;
  std::vector<InstantWorker> workers_;
  MemoryDatabase database_;
  std::unique_ptr<CoordinatorCore> core_;
  TimePoint now_;
  bool is_recovering_ = false;
  size_t finished_count_ = 0;
  uint32_t silent_worker_count_ = 0;
  std::optional<proto::JobInfo> job_;
  uint32_t next_cursor_ = 0;
  std::vector<uint64_t> output_writer_ids_;
  size_t tick_count_ = 0;
  double cpu_seconds_ = 0;
  std::pair<double, std::string_view> longest_step_;
  bool has_slow_step_ = false;
};

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) {
  lockstep::Options options;
  CLI::App application("Measures the leader's longest step in a large job with a failover");
  application.option_defaults()->always_capture_default();
  application.add_option("--workers", options.worker_count, "Workers of 8 slots")
      ->check(CLI::Range(4, 50'000));
  application.add_option("--tasks", options.task_count, "Each writes one block")
      ->check(CLI::Range(1, 1'000'000));
  application.add_option("--partitions", options.partition_count, "Adds a shuffle to this many tasks")
      ->check(CLI::Range(0, 1'000'000));
  application.add_flag("--output", options.is_output, "The last stage is replicated output of the job");
  application.add_flag("--save", options.is_saved, "That output also has a name")->needs("--output");
  application.add_option("--gang-nodes", options.gang_node_count, "Runs a gang on this many workers instead")
      ->excludes("--tasks", "--partitions");
  application.add_option("--limit-seconds", options.limit_seconds, "A longer step fails the benchmark");
  CLI11_PARSE(application, argument_count, arguments);

  if (options.gang_node_count > options.worker_count * 9 / 10)
    return application.exit(CLI::ValidationError("--gang-nodes must be at most 90% of --workers"));
  lockstep::disable_deferred_coalescing();
  return lockstep::StepBenchmark(options).run_phases() ? EXIT_SUCCESS : EXIT_FAILURE;
}
