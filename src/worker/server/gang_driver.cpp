#include "worker/server/gang_driver.h"

#include "cluster/configuration.h"
#include "collectives/shared_memory/status_page.h"
#include "common/log.h"
#include "common/rank_resources.h"
#include "process/scope_watchdog.h"
#include "utilities/core_count.h"
#include "worker/core/failure.h"
#include "worker/server/gang_network.h"
#include "worker/server/job_isolation.h"
#include "worker/server/library_connections.h"
#include "worker/server/process_setup.h"
#include "worker/server/program_cache.h"
#include "worker/server/rank_launcher.h"
#include "worker/server/start_rank_message.h"

namespace lockstep {
namespace {

/// The latest collectives of a stalled rank that are compared with those of other ranks.
constexpr uint64_t kReportedCallCount = 8;
/// A forked rank usually opens its program at once, so polling is cheaper than a descriptor for each.
constexpr Duration kFirstReadinessInterval = std::chrono::milliseconds(1);
constexpr Duration kLastReadinessInterval = std::chrono::milliseconds(32);

class GangDriver final : public GangHost {
 public:
  GangDriver(WorkerContext& context, GangPort& port, GangMachine& machine)
      : context_(context),
        machine_(machine),
        network_(std::in_place, context.loop, port, machine),
        scope_(std::in_place, context.supervisor),
        watchdog_registration_(context.watchdog, scope_->get_scope_id(), [this] { handle_lease_expiry(); }),
        deferred_(context.loop) {
    data_.on_first_barrier = [this] {
      end_phase("first_barrier");
      machine_.handle_first_barrier(phase_seconds_);
    };
    data_.has_closed_link = [this](uint32_t local_rank) { return network_->has_closed_link(local_rank); };
    for (uint32_t local_rank = 0; local_rank < machine.topology().local_rank_count(); ++local_rank) {
      ranks_.emplace_back(context, machine, data_, local_rank,
                          std::bind_front(&GangDriver::handle_rank_exit, this, local_rank));
    }
  }

  void send_to_peer(uint32_t node_index, const proto::PeerMessage& message) override {
    network_->send_to_peer(node_index, message);
  }

  std::optional<uint32_t> find_stalled_connection(Duration active_time, Duration timeout) override {
    const std::optional<uint32_t> node_index = network_->find_stalled_connection(active_time, timeout);
    if (node_index || !library_connections_) return node_index;
    return library_connections_->find_stalled_connection(active_time, timeout);
  }

  bool is_transferring(uint32_t local_rank) const override { return network_->is_transferring(local_rank); }

  void launch_ranks() override {
    const GangTopology& topology = machine_.topology();
    const proto::WorkerAddress* parent =
        topology.is_root() ? nullptr : &machine_.launch().nodes(topology.parent()).address();
    program_lease_ = context_.programs.acquire_program(
        machine_.definition(), parent, [this](const Result<std::filesystem::path>& directory) {
          if (!machine_.is_active()) return;
          end_phase("program");
          abort_on_error(directory.ok() ? create_processes(*directory) : directory.status(),
                         "launch the ranks");
        });
  }

  std::string describe_launch_wait() const override {
    return launcher_ ? launcher_->describe_launch_wait() : "the program's files have not arrived";
  }

  void start_ranks(proto::GangData data) override {
    end_phase("start_fence");
    data_.manifests = std::move(data);
    data_.servers.emplace(context_.retained_memory, machine_, data_.manifests);
    create_commit_writer();
    create_profiler();
    // This also lets the start message leave for the children first.
    post_while_active([this] {
      abort_on_error(start_processes(), "start the ranks");
      if (machine_.get_batches().has_slots()) data_.profiler->start_usage();
    });
  }

  void handle_input_changed() override {
    post_while_active([this] {
      for (RankSession& rank : ranks_) rank.handle_input_changed();
      if (machine_.get_batches().has_slots()) data_.profiler->start_usage();
    });
  }

  void complete_fence() override {
    post_while_active([this] {
      for (RankSession& rank : ranks_) rank.complete_fence();
    });
  }

  void store_blocks(bool /*is_output*/) override {
    data_.servers->versions.extend_history();
    data_.commits->finish_commit();
  }

  proto::NodeProfile get_profile() const override { return data_.profiler->get_profile(); }

  void acknowledge_checkpoint() override {
    data_.servers->memory.handle_checkpoint_acknowledged();
    for (RankSession& rank : ranks_) rank.acknowledge_checkpoint();
  }

  void stop_ranks(bool is_committed) override {
    log_outcome(is_committed);
    for (RankSession& rank : ranks_) {
      rank.process().kill_process();
      rank.release_resources();
    }
    if (is_committed) data_.servers->memory.get_lease().finish_stage();
    data_.servers.reset();
    data_.commits.reset();
    deferred_.post([this] {
      network_.reset();
      release_if_exited();
    });
  }

  uint64_t get_progress_count(uint32_t local_rank) const override {
    const RankStatus status = status_page_->read_status(local_rank);
    return 2 * (status.entered.sequence_number + status.completed_sequence_number +
                status.completed_call_count + ranks_[local_rank].get_request_count()) +
           (status.is_waiting ? 1 : 0);
  }

  RankActivity get_rank_activity(uint32_t local_rank) const override {
    const RankStatus status = status_page_->read_status(local_rank);
    if (status.is_waiting) return {};
    RankActivity activity = ranks_[local_rank].get_activity();
    activity.stall_timeout = status.stall_timeout;
    return activity;
  }

  bool is_rendezvous_blocked(uint32_t running_rank_count) override {
    return launcher_->is_rendezvous_blocked(running_rank_count);
  }

  proto::CollectiveStatus get_collective_status(uint32_t local_rank) const override {
    const RankStatus rank_status = status_page_->read_status(local_rank);
    const uint64_t entered_count = rank_status.entered.sequence_number;
    proto::CollectiveStatus status;
    status.set_entered_count(entered_count);
    status.set_is_waiting(rank_status.is_waiting);
    // A rank that computes while an asynchronous collective is incomplete waits for no other rank.
    status.set_completed_count(rank_status.is_waiting ? rank_status.completed_sequence_number
                                                      : entered_count);
    if (rank_status.is_waiting && rank_status.awaited_peer) {
      status.set_awaited_rank(*rank_status.awaited_peer);
    } else if (const std::optional<uint32_t> missing_rank =
                   status_page_->find_missing_local_rank(local_rank)) {
      status.set_awaited_rank(machine_.topology().first_local_rank() + *missing_rank);
      status.set_node_call(std::string(get_node_call_name(rank_status.node_call.kind)));
    }
    if (status.has_awaited_rank()) status.set_is_runnable(ranks_[local_rank].get_activity().is_runnable);
    for (uint64_t age = 0; age < std::min(entered_count, kReportedCallCount); ++age) {
      const std::optional<OperationRecord> record =
          status_page_->find_record(local_rank, entered_count - age);
      if (!record) continue;
      proto::CollectiveCall& call = *status.add_recent_calls();
      call.set_sequence_number(record->sequence_number);
      call.set_running_hash(record->hash);
      call.set_description(describe_arguments(record->arguments));
    }
    return status;
  }

 private:
  void post_while_active(Callback callback) {
    deferred_.post([this, callback = std::move(callback)] {
      if (machine_.is_active()) callback();
    });
  }

  void log_outcome(bool is_committed) {
    const proto::LaunchGang& launch = machine_.launch();
    const auto get_traffic = [&](RetainedFile::Kind kind) {
      return data_.servers ? data_.servers->memory.get_traffic(kind) : AttemptMemory::Traffic();
    };
    const AttemptMemory::Traffic checkpoint = get_traffic(RetainedFile::Kind::kCheckpoint);
    const AttemptMemory::Traffic input = get_traffic(RetainedFile::Kind::kInput);
    log_info(
        "gang {}: job_id={} stage_index={} attempt_number={} fetched_checkpoint_bytes={} "
        "reused_checkpoint_bytes={} "
        "reused_buffer_bytes={} fetched_input_bytes={} reused_input_bytes={}",
        is_committed ? "committed" : "aborted", launch.job_id(), launch.stage_index(),
        launch.attempt_number(), checkpoint.fetched_bytes, checkpoint.reused_bytes,
        get_traffic(RetainedFile::Kind::kBuffer).reused_bytes, input.fetched_bytes, input.reused_bytes);
  }

  void abort_on_error(const Status& status, std::string_view operation) {
    if (status.ok()) return;
    proto::Failure failure = make_infrastructure_failure(status.with_context(operation));
    failure.set_is_user_failure(!context_.isolation.check_user(machine_.definition()).ok());
    machine_.handle_failure(std::move(failure));
  }

  void end_phase(const std::string& name) {
    const TimePoint now = Clock::now();
    phase_seconds_[name] = to_seconds(now - std::exchange(phase_start_time_, now));
  }

  Status create_processes(const std::filesystem::path& program_directory) {
    if (!std::ranges::all_of(ranks_, &RankSession::has_requested_gpus))
      return make_error(ErrorCode::kUnavailable, "an earlier attempt still holds some of the worker's GPUs");
    LOCKSTEP_ASSIGN_OR_RETURN(node_files_, create_node_files(ranks_.size()));
    LOCKSTEP_ASSIGN_OR_RETURN(status_page_,
                              StatusPage::map_file(node_files_.status_page.get(), ranks_.size()));
    const proto::DefineStage& definition = machine_.definition();
    RankLaunch launch{
        .context = context_,
        .machine = machine_,
        .ranks = ranks_,
        .image = make_process_image(context_.configuration, definition, program_directory),
        .environment = make_stage_environment(context_.configuration, definition, program_directory),
        .on_launched = [this] { report_launch(); }};
    LOCKSTEP_RETURN_IF_ERROR(context_.isolation.isolate_process(definition, launch.image));
    scope_->mark_image(launch.image);
    launch.environment["LOCKSTEP_RANK_COUNT"] = std::to_string(machine_.topology().rank_count());
    launch.environment["LOCKSTEP_LOCAL_RANK_COUNT"] = std::to_string(ranks_.size());
    launch.environment["LOCKSTEP_ATTEMPT_NUMBER"] = std::to_string(machine_.launch().attempt_number());
    if (count_host_ranks(machine_.launch()) < machine_.topology().rank_count())
      library_connections_.emplace(context_.loop, machine_, [this] { return list_running_pids(); });
    const auto create_launcher =
        definition.program().uses_runtime() ? create_template_launcher : create_plain_launcher;
    launcher_ = create_launcher(std::move(launch));
    return launcher_->create_processes();
  }

  std::vector<pid_t> list_running_pids() {
    std::vector<pid_t> pids;
    for (RankSession& rank : ranks_) {
      if (rank.process().is_running()) pids.push_back(rank.process().pid());
    }
    return pids;
  }

  void report_launch(Duration poll_interval = kFirstReadinessInterval) {
    if (!machine_.is_active()) return;
    if (!std::ranges::all_of(ranks_, [](RankSession& rank) { return rank.process().is_ready(); }) ||
        (library_connections_ && !library_connections_->poll_local_addresses())) {
      return readiness_timer_.start(
          poll_interval, [=, this] { report_launch(std::min(2 * poll_interval, kLastReadinessInterval)); });
    }
    end_phase("process_launch");
    std::vector<uint32_t> pids;
    for (RankSession& rank : ranks_) pids.push_back(rank.process().pid());
    machine_.handle_ranks_launched(pids, phase_seconds_);
  }

  Status start_processes() {
    const NodeFiles files = std::move(node_files_);
    proto::SupervisorMessage message;
    *message.mutable_start_rank() =
        make_start_rank(machine_.launch(), machine_.definition().stage(), data_.manifests);
    uint32_t rank_index = machine_.topology().first_local_rank();
    for (RankSession& rank : ranks_) {
      message.mutable_start_rank()->set_rank(rank_index++);
      std::vector<FileDescriptor> descriptors;
      LOCKSTEP_ASSIGN_OR_RETURN(descriptors.emplace_back(), files.memory.duplicate());
      LOCKSTEP_ASSIGN_OR_RETURN(descriptors.emplace_back(), files.status_page.duplicate());
      LOCKSTEP_ASSIGN_OR_RETURN(descriptors.emplace_back(), network_->create_link_socket());
      const uint32_t local_rank = message.start_rank().rank() - machine_.topology().first_local_rank();
      LOCKSTEP_RETURN_IF_ERROR(
          launcher_->extend_start_rank(local_rank, *message.mutable_start_rank(), descriptors));
      rank.process().send_message(message, std::move(descriptors));
    }
    return launcher_->start_processes();
  }

  void create_profiler() {
    const proto::LaunchGang& launch = machine_.launch();
    const auto rank_count = static_cast<double>(ranks_.size());
    const double cores_per_rank =
        std::min<double>(get_rank_resources(machine_.definition().stage()).core_count,
                         1.0 * count_usable_cores() / count_host_ranks(launch));
    data_.profiler.emplace(context_.configuration.worker_id, ranks_.size(), rank_count * cores_per_rank);
  }

  void create_commit_writer() {
    const auto& labels = machine_.definition().required_labels();
    PartWriter::Options options{.writer_id = machine_.attempt_id().value,
                                .replication_factor = std::max(machine_.launch().replication_factor(), 1U),
                                .required_labels = {labels.begin(), labels.end()}};
    options.on_complete = [this](Result<std::vector<proto::Part>> parts) {
      if (!parts.ok()) return abort_on_error(parts.status(), "store the ranks' blocks");
      data_.servers->memory.handle_checkpoint_stored(*parts);
      machine_.handle_blocks_stored(std::move(*parts));
    };
    data_.commits.emplace(context_.loop, context_.storage, std::move(options));
  }

  void handle_lease_expiry() {
    const uint32_t worker_id =
        machine_.launch().nodes(machine_.topology().node_index()).address().worker_id();
    machine_.handle_failure(
        make_infrastructure_failure(make_error(ErrorCode::kUnavailable, "worker {} did not run for {} s",
                                               worker_id, to_seconds(kWorkerLeaseDuration))));
  }

  void handle_rank_exit(uint32_t local_rank, ProcessExit exit) {
    context_.watchdog.renew_lease();  // Reports the cause first if the watchdog has killed the rank.
    if (!machine_.is_active()) return deferred_.post([this] { release_if_exited(); });
    const Status status = exit.is_success() ? launcher_->check_successful_exit(local_rank) : Status();
    if (!status.ok()) return ranks_[local_rank].fail_rank(status);
    ranks_[local_rank].handle_exit(exit);
  }

  void release_if_exited() {
    if (machine_.state() != GangMachine::State::kStopping) return;
    if (std::ranges::any_of(ranks_, [](RankSession& rank) { return rank.process().is_running(); })) return;
    launcher_.reset();
    ranks_.clear();
    scope_.reset();
    program_lease_.reset();
    node_files_ = {};
    status_page_.reset();
    machine_.handle_ranks_stopped();
  }

  WorkerContext& context_;
  GangMachine& machine_;
  TimePoint phase_start_time_ = Clock::now();
  std::map<std::string, double> phase_seconds_;
  std::optional<GangNetwork> network_;
  std::optional<LibraryConnections> library_connections_;
  PendingOperation program_lease_;
  NodeFiles node_files_;
  std::optional<StatusPage> status_page_;
  NodeData data_;
  std::optional<ProcessScope> scope_;
  ScopeWatchdog::Registration watchdog_registration_;
  RankSessions ranks_;
  std::unique_ptr<RankLauncher> launcher_;
  Timer readiness_timer_{context_.loop};
  DeferredCalls deferred_;
};

}  // namespace

std::unique_ptr<GangHost> create_gang_driver(WorkerContext& context, GangPort& port, GangMachine& machine) {
  return std::make_unique<GangDriver>(context, port, machine);
}

}  // namespace lockstep
