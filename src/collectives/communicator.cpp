#include <fmt/ranges.h>

#include <deque>
#include <map>

#include "collectives/active_ranks.h"
#include "collectives/algorithms/two_level.h"
#include "collectives/node_calls.h"
#include "collectives/operation_log.h"
#include "collectives/region/region_allreduce.h"
#include "collectives/shared_work/link_transport.h"
#include "collectives/subgroup.h"
#include "common/thread.h"

namespace lockstep::collectives {
namespace {

constexpr size_t kMinimumSegmentSizeBytes = 4 * kKibibyte;
constexpr size_t kMaximumSegmentSizeBytes = 16 * kMebibyte;

using CallerScope = ProgressEngine::CallerScope;

bool is_point_to_point(const Operation& operation) {
  return operation.kind == CollectiveKind::kSend || operation.kind == CollectiveKind::kReceive;
}

bool is_node_call(const Operation& operation) {
  const OperationKind kind = operation.record.arguments.kind;
  return kind == OperationKind::kNodeAllreduce || kind == OperationKind::kNodeReduce ||
         kind == OperationKind::kRegionAllreduce;
}

/// The communicator of the gang or of a subgroup.
class GangCommunicator final : public RuntimeCommunicator {
 public:
  GangCommunicator(std::shared_ptr<Endpoint> endpoint, Subgroup group,
                   std::function<void()> on_first_barrier = nullptr)
      : endpoint_(std::move(endpoint)),
        engine_(endpoint_->engine),
        timeline_(endpoint_->timeline),
        context_(*endpoint_, std::move(group.topology), std::move(group.memory), group.communicator_id),
        on_first_barrier_(std::move(on_first_barrier)),
        log_(*endpoint_, context_),
        node_barrier_(context_.topology, *context_.memory, context_.waker, context_.executor,
                      &RankControl::node_barrier_step),
        node_calls_(context_),
        active_ranks_(context_, log_, node_barrier_, node_calls_) {}

  uint32_t rank() const override { return context_.topology.rank; }
  uint32_t rank_count() const override { return context_.topology.rank_count; }
  uint32_t node_index() const override { return context_.topology.node_index; }
  uint32_t local_rank() const override { return context_.topology.local_rank; }
  std::span<const uint32_t> node_rank_counts() const override { return context_.topology.node_rank_counts; }
  uint32_t host_rank_count() const override { return endpoint_->host_rank_count; }
  uint64_t collective_hash() const override { return log_.hash(); }
  uint64_t communication_count() const override { return endpoint_->communication_count; }
  void set_next_communication_handler(std::function<void()> handler) override {
    endpoint_->next_communication_handler = std::move(handler);
  }

  uint64_t enter_runtime_collective(OperationKind kind, uint64_t argument) override {
    if (kind != OperationKind::kCheckpoint) endpoint_->count_communication();
    const OperationRecord record = log_.enter_operation({.kind = kind, .count = argument});
    log_.begin_wait();
    return record.sequence_number;
  }

  void complete_runtime_collective(uint64_t sequence_number) override {
    log_.end_wait(sequence_number);
    if (log_.latest_record().arguments.kind == OperationKind::kCheckpoint) active_ranks_.publish_checkpoint();
  }

  Status check_all_ranks_active(std::string_view operation_name) const override {
    return active_ranks_.check_all_active(operation_name);
  }

  void set_idle_checkpoint_handler(std::function<Status(const OperationRecord&)> handler) override {
    idle_checkpoint_handler_ = std::move(handler);
  }

  Result<std::unique_ptr<Communicator>> create_group(std::span<const uint32_t> ranks) override {
    LOCKSTEP_ASSIGN_OR_RETURN(Topology topology,
                              make_group_topology(endpoint_->topology, context_.topology, ranks));
    uint64_t digest = context_.messenger.communicator_id();
    for (const uint32_t member : ranks) digest = extend_hash(digest, member);
    Subgroup group{std::move(topology), nullptr, extend_hash(digest, group_counts_[digest]++)};
    {
      const CallerScope scope(engine_);
      LOCKSTEP_RETURN_IF_ERROR(context_.executor.status());
      LOCKSTEP_RETURN_IF_ERROR(
          wait_for_task(share_group_memory(*endpoint_, context_, ranks, group), nullptr));
    }
    return std::make_unique<GangCommunicator>(endpoint_, std::move(group));
  }

  Result<std::unique_ptr<Communicator>> split(std::optional<int64_t> color, int64_t key) override {
    const SplitArguments own{color ? 1 : 0, color.value_or(0), key};
    std::vector<SplitArguments> arguments(rank_count());
    Operation operation;
    LOCKSTEP_RETURN_IF_ERROR(prepare_operation({CollectiveKind::kAllgather, std::as_bytes(std::span(&own, 1)),
                                                std::as_writable_bytes(std::span(arguments))},
                                               context_.topology, operation));
    operation.record.arguments = {.kind = OperationKind::kSplit};
    LOCKSTEP_RETURN_IF_ERROR(run_operation(operation));
    return color ? create_group(list_split_members(arguments, *color)) : std::unique_ptr<Communicator>();
  }

  Result<SharedBuffer> allocate_buffer(size_t size_bytes) override {
    return context_.memory->allocate_buffer(size_bytes);
  }

  Result<SharedBuffer> allocate_node_buffer(size_t size_bytes) override {
    LOCKSTEP_RETURN_IF_ERROR(check_all_ranks_active("allocate_node_buffer"));
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(context_.executor.status());
    Result<SharedBuffer> buffer = SharedBuffer();
    LOCKSTEP_RETURN_IF_ERROR(run_node_barriers(NodeCallKind::kAllocation, [&] {
      return allocate_for_node(context_, node_barrier_, size_bytes, buffer);
    }));
    return buffer;
  }

  Status node_barrier() override {
    const ScopedSpan span{timeline_, SpanKind::kCall, nullptr};
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(context_.executor.status());
    return run_node_barriers(NodeCallKind::kBarrier, [this] { return pass_node_barrier(); });
  }

  Status run_on_first_ranks(uint32_t active_rank_count, const std::function<Status()>& body,
                            const std::function<void()>& helper_body) override {
    LOCKSTEP_RETURN_IF_ERROR(check_gang("run_on_first_ranks"));
    LOCKSTEP_RETURN_IF_ERROR(check_all_ranks_active("run_on_first_ranks"));
    if (active_rank_count == 0 || active_rank_count > local_rank_count()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "active_rank_count is {}, expected 1 to local_rank_count {}", active_rank_count,
                        local_rank_count());
    }
    {
      const CallerScope scope(engine_);
      LOCKSTEP_RETURN_IF_ERROR(context_.executor.status());
      LOCKSTEP_RETURN_IF_ERROR(run_node_barriers(
          NodeCallKind::kRunOnFirstRanks, [&] { return active_ranks_.begin_body(active_rank_count); }));
    }
    const bool is_active = local_rank() < active_rank_count;
    const Status result = is_active ? body() : help_active_ranks(helper_body);
    if (is_active) active_ranks_.finish_body(result);
    return result.ok() ? node_barrier() : result;
  }

  Result<std::unique_ptr<NodeTransport>> open_node_transport(Granularity granularity) override {
    LOCKSTEP_RETURN_IF_ERROR(check_gang("open_node_transport"));
    if (granularity == Granularity::kNode && local_rank() != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "local_rank is {}, but only a node's first rank can exchange messages with nodes",
                        local_rank());
    }
    endpoint_->count_communication();
    return create_link_transport(endpoint_, log_, granularity);
  }

  Status set_tuning(const CollectiveTuning& tuning) override {
    const size_t segment_size = tuning.segment_size_bytes;
    if (segment_size != 0 &&
        (segment_size < kMinimumSegmentSizeBytes || segment_size > kMaximumSegmentSizeBytes)) {
      return make_error(ErrorCode::kInvalidArgument, "segment_size_bytes is {}, expected 0 or {} to {}",
                        segment_size, kMinimumSegmentSizeBytes, kMaximumSegmentSizeBytes);
    }
    const auto schedule = static_cast<uint64_t>(tuning.schedule);
    if (tuning.schedule > AllreduceSchedule::kTwoDimensional) {
      return make_error(ErrorCode::kInvalidArgument, "schedule {} is not defined", schedule);
    }
    if (tuning.radix == 1)
      return make_error(ErrorCode::kInvalidArgument, "radix is 1, expected 0 or at least 2");
    // A barrier with the previous tuning finds ranks that disagree before they use different schedules.
    Operation barrier;
    OperationArguments& arguments = barrier.record.arguments;
    arguments = {.kind = OperationKind::kTuning, .count = extend_hash(0, schedule)};
    for (const uint32_t value : {tuning.connection_count, tuning.segment_size_bytes, tuning.radix}) {
      arguments.count = extend_hash(arguments.count, value);
    }
    LOCKSTEP_RETURN_IF_ERROR(run_operation(barrier));
    tuning_ = tuning;
    return {};
  }

  void set_background_progress(bool is_enabled) override {
    const CallerScope scope(engine_);
    engine_.set_background_progress(is_enabled);
  }

  void advance_requests() override {
    const CallerScope scope(engine_);
    engine_.run_ready_tasks();
  }

  void record_span(std::string_view name, TimePoint start_time, TimePoint end_time) override {
    timeline_.record_span(name, SpanKind::kCall, 0, start_time, end_time);
  }

  void flush_timeline() override { timeline_.flush_spans(Clock::now()); }

  void set_stall_timeout(Duration timeout) override {
    endpoint_->status_page.write_stall_timeout(endpoint_->topology.local_rank, timeout);
  }

  CollectiveTime get_collective_time() override {
    const CallerScope scope(engine_);
    return engine_.get_time();
  }

  Status run(const Collective& collective) override {
    Operation operation;
    LOCKSTEP_RETURN_IF_ERROR(prepare_operation(collective, context_.topology, operation));
    LOCKSTEP_RETURN_IF_ERROR(run_operation(operation));
    if (collective.kind == CollectiveKind::kBarrier && on_first_barrier_)
      std::exchange(on_first_barrier_, nullptr)();
    return {};
  }

  Request start(const Collective& collective) override {
    auto pending = std::make_unique<PendingOperation>(*this);
    LOCKSTEP_RETURN_IF_ERROR(prepare_operation(collective, context_.topology, pending->operation));
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(enter_operation(pending->operation));
    pending->task = start_task(pending->operation, /*is_deferred=*/true);
    return Request(std::move(pending));
  }

  Request start_node_allreduce(MutableByteSpan values, DataType type, Reduction reduction) override {
    return start_node_reduction(OperationKind::kNodeAllreduce, values, type, reduction);
  }

  Request start_node_reduce(MutableByteSpan values, DataType type, Reduction reduction) override {
    return start_node_reduction(OperationKind::kNodeReduce, values, type, reduction);
  }

  Result<RegionPlanId> plan_region_allreduce(std::span<const RegionDeclaration> arrays) override {
    LOCKSTEP_ASSIGN_OR_RETURN(RankRegions regions, divide_into_tiles(arrays, *context_.memory, local_rank()));
    LOCKSTEP_RETURN_IF_ERROR(check_aliasing(regions));
    Operation operation;
    operation.record.arguments = {.kind = OperationKind::kRegionPlan, .count = regions.grid.get_digest()};
    const ScopedSpan span{timeline_, SpanKind::kCall, &operation.record};
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(enter_operation(operation));
    RegionPlan& plan = region_allreduces_.emplace_back(std::move(regions)).plan();
    LOCKSTEP_RETURN_IF_ERROR(
        wait_for_task(execute_in_order(operation, /*is_deferred=*/false, &plan), &operation));
    return RegionPlanId{static_cast<uint32_t>(region_allreduces_.size())};
  }

  Request start_region_allreduce(RegionPlanId plan, size_t offset_bytes) override {
    return start_region_call(plan, offset_bytes, /*is_incremental=*/false);
  }

  Request start_incremental_region_allreduce(RegionPlanId plan, size_t offset_bytes) override {
    return start_region_call(plan, offset_bytes, /*is_incremental=*/true);
  }

  Status finish_region_tiles(RegionPlanId plan, size_t offset_bytes, size_t array_index,
                             const Rectangle& area) override {
    const auto entry = incremental_calls_.find({plan.value, offset_bytes});
    if (entry == incremental_calls_.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "no incremental region allreduce of plan {} with offset_bytes {} is in progress",
                        plan, offset_bytes);
    }
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(entry->second->finish_area(array_index, area));
    engine_.run_ready_tasks();
    return context_.executor.status();
  }

 private:
  /// Adds its lifetime to the timeline. It outlives the CallerScope, because sending a batch can block.
  struct ScopedSpan {
    ~ScopedSpan() {
      if (!start_time) return;
      timeline.record_span(record ? get_operation_name(record->arguments.kind) : "node_barrier", kind,
                           record ? record->sequence_number : 0, *start_time, Clock::now());
    }

    TimelineRecorder& timeline;
    SpanKind kind;
    const OperationRecord* record;  ///< Null for node_barrier.
    std::optional<TimePoint> start_time = timeline.get_start_time();
  };

  struct PendingOperation final : Request::Completion {
    explicit PendingOperation(GangCommunicator& owner) : communicator(owner) {}
    Status wait() override { return communicator.wait_for_operation(*this); }
    bool is_complete() override { return communicator.is_operation_complete(*this); }

    GangCommunicator& communicator;
    Operation operation;
    std::optional<uint64_t> node_call_index;
    TimePoint start_time;  ///< On the driver of a node call: when all callers had arrived.
    TimePoint end_time;
    bool is_incremental = false;
    std::optional<TileProgress> tile_progress;
    Task task;
  };

  bool is_gang() const { return context_.topology.gang_ranks.empty(); }

  Status check_gang(std::string_view operation_name) const {
    if (is_gang()) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} needs the gang's communicator, not a sub-communicator", operation_name);
  }

  Task execute_operation(const Operation& operation) {
    return is_gang() ? execute_collective(context_, operation)
                     : execute_verified_collective(context_, operation);
  }

  Status enter_operation(Operation& operation) {
    endpoint_->count_communication();
    if (!context_.executor.status().ok()) return context_.executor.status();
    operation.tuning = tuning_;
    if (is_point_to_point(operation)) return {};
    if (active_ranks_.is_restricted() && !is_node_call(operation))
      return check_all_ranks_active(describe_arguments(operation.record.arguments));
    operation.record = log_.enter_operation(operation.record.arguments);
    return {};
  }

  Status run_operation(Operation& operation) {
    const ScopedSpan span{timeline_, SpanKind::kCall, &operation.record};
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(enter_operation(operation));
    return wait_for_task(start_task(operation, /*is_deferred=*/false), &operation);
  }

  Task start_task(const Operation& operation, bool is_deferred) {
    if (!is_point_to_point(operation)) {
      const bool is_only_collective =
          !is_deferred && completed_collective_count_ == started_collective_count_;
      return is_only_collective ? execute_operation(operation)
                                : execute_in_order(operation, is_deferred, nullptr);
    }
    const Envelope envelope{&operation.record, operation.root, operation.tag};
    return operation.kind == CollectiveKind::kSend
               ? context_.messenger.send_message(envelope, BufferList(operation.input))
               : context_.messenger.receive_message(envelope, BufferList(operation.output));
  }

  /// Runs `operation`, or builds `plan` if it is given, after all earlier collectives.
  Task execute_in_order(const Operation& operation, bool is_deferred, RegionPlan* plan) {
    const uint64_t index = started_collective_count_++;
    if (is_deferred) co_await engine_.defer_task();
    co_await context_.executor.wait_until([this, index] { return completed_collective_count_ == index; });
    const Task task = plan ? build_region_plan(context_, operation, *plan) : execute_operation(operation);
    co_await task;
    ++completed_collective_count_;
  }

  /// Runs the task that `create_task` returns, and shows the call to the worker.
  template <typename CreateTask>
  Status run_node_barriers(NodeCallKind kind, CreateTask create_task) {
    const uint64_t step = node_barrier_.step() + 1;
    log_.set_node_call({.step = step, .kind = kind, .is_pending = true});
    Status status = wait_for_task(create_task(), nullptr);
    log_.set_node_call({.step = step, .kind = kind});
    return status;
  }

  Task pass_node_barrier() { co_await node_barrier_.synchronize(); }

  /// A thread sends this rank's checkpoint votes while `helper_body` runs.
  Status help_active_ranks(const std::function<void()>& helper_body) {
    if (!helper_body) return wait_for_active_ranks();
    Status result;
    std::thread voter = start_thread_without_signals([&] { result = wait_for_active_ranks(); });
    helper_body();
    voter.join();
    return result;
  }

  /// Has no timeout, because the active ranks' operations have one.
  Status wait_for_active_ranks() {
    const CallerScope scope(engine_);
    for (bool has_finished = false; !has_finished;) {
      engine_.run_until(
          [this] { return active_ranks_.has_checkpoint() || active_ranks_.has_body_finished(); },
          Duration::max());
      LOCKSTEP_RETURN_IF_ERROR(context_.executor.status());
      has_finished = active_ranks_.has_body_finished();
      const std::lock_guard lock(endpoint_->worker_mutex);
      while (active_ranks_.has_checkpoint())
        LOCKSTEP_RETURN_IF_ERROR(idle_checkpoint_handler_(active_ranks_.pop_checkpoint()));
    }
    return active_ranks_.rejoin_active_ranks();
  }

  Request start_node_reduction(OperationKind kind, MutableByteSpan values, DataType type,
                               Reduction reduction) {
    auto pending = std::make_unique<PendingOperation>(*this);
    LOCKSTEP_RETURN_IF_ERROR(prepare_operation({CollectiveKind::kAllreduce, values, values, type, reduction},
                                               context_.topology, pending->operation));
    if (!values.empty() && !context_.memory->contains(values.data())) {
      return make_error(ErrorCode::kInvalidArgument, "the values of a node {} are not in a node buffer",
                        kind == OperationKind::kNodeReduce ? "reduce" : "allreduce");
    }
    pending->operation.record.arguments.kind = kind;
    return start_node_call(std::move(pending), nullptr,
                           values.empty() ? 0 : context_.memory->get_offset(values.data()));
  }

  Request start_region_call(RegionPlanId plan, size_t offset_bytes, bool is_incremental) {
    if (plan.value == 0 || plan.value > region_allreduces_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "plan {} is not a result of plan_region_allreduce",
                        plan);
    }
    if (incremental_calls_.contains({plan.value, offset_bytes})) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the incremental region allreduce of plan {} with offset_bytes {} has not been waited for", plan,
          offset_bytes);
    }
    RegionAllreduce& region = region_allreduces_[plan.value - 1];
    LOCKSTEP_RETURN_IF_ERROR(check_patch_offset(region.plan().regions, offset_bytes));
    auto pending = std::make_unique<PendingOperation>(*this);
    pending->operation.record.arguments = {.kind = OperationKind::kRegionAllreduce, .count = plan.value};
    pending->is_incremental = is_incremental;
    return start_node_call(std::move(pending), &region, offset_bytes);
  }

  /// Starts `region` with its patches shifted by `offset_bytes`. If it is null, starts the reduction of the
  /// values at `offset_bytes` in the node's memory.
  Request start_node_call(std::unique_ptr<PendingOperation> pending, RegionAllreduce* region,
                          size_t offset_bytes) {
    const CallerScope scope(engine_);
    LOCKSTEP_RETURN_IF_ERROR(node_calls_.check_capacity());
    LOCKSTEP_RETURN_IF_ERROR(enter_operation(pending->operation));
    const OperationRecord& record = pending->operation.record;
    pending->node_call_index =
        node_calls_.start_call(record, offset_bytes | (pending->is_incremental ? kIncrementalCallFlag : 0));
    if (pending->is_incremental) {
      incremental_calls_[{record.arguments.count, offset_bytes}] =
          &pending->tile_progress.emplace(context_, region->plan(), record, node_calls_.rank_count());
    }
    if (local_rank() == 0) pending->task = drive_node_call(*pending, region, offset_bytes);
    return Request(std::move(pending));
  }

  Task wait_for_callers(PendingOperation& pending) {
    const uint32_t caller_count = node_calls_.rank_count();
    co_await engine_.defer_task();
    co_await node_calls_.wait_for_ranks(*pending.node_call_index, caller_count);
    pending.start_time = Clock::now();
  }

  Task drive_node_call(PendingOperation& pending, RegionAllreduce* region, size_t offset_bytes) {
    const Operation& operation = pending.operation;
    Task task = wait_for_callers(pending);
    if (region) {
      const TileProgress* progress = pending.tile_progress ? &*pending.tile_progress : nullptr;
      task = region->execute_plan(context_, operation.record, offset_bytes, node_calls_.rank_count(),
                                  progress, std::move(task));
    } else {
      co_await task;
      task = reduce_node_values(context_, operation);
    }
    co_await task;
    if (pending.tile_progress) co_await pending.tile_progress->wait_for_all_tiles();
    pending.end_time = Clock::now();
    node_calls_.complete_call(*pending.node_call_index);
  }

  bool is_operation_complete(const PendingOperation& pending) {
    const CallerScope scope(engine_);
    if (!context_.executor.status().ok()) return true;
    return pending.node_call_index ? node_calls_.is_complete(*pending.node_call_index)
                                   : pending.task.is_done();
  }

  Status wait_for_operation(PendingOperation& pending) {
    // Spans without a duration would use up the timeline's limit.
    if (is_point_to_point(pending.operation) && is_operation_complete(pending))
      return wait_for_completion(pending);
    const OperationRecord& record = pending.operation.record;
    const ScopedSpan span{timeline_, SpanKind::kWait, &record};
    LOCKSTEP_RETURN_IF_ERROR(wait_for_completion(pending));
    if (pending.node_call_index && local_rank() == 0) {
      timeline_.record_span(get_operation_name(record.arguments.kind), SpanKind::kRequest,
                            record.sequence_number, pending.start_time, pending.end_time);
    }
    return {};
  }

  Status wait_for_completion(PendingOperation& pending) {
    const CallerScope scope(engine_);
    const Task task = std::move(pending.task);
    if (!pending.node_call_index) return wait_for_task(task, &pending.operation);
    const uint64_t index = *pending.node_call_index;
    node_calls_.begin_wait(index);
    if (std::optional<TileProgress>& progress = pending.tile_progress) {
      std::erase_if(incremental_calls_, [&](const auto& entry) { return entry.second == &*progress; });
      progress->finish_all_tiles();
    }
    const auto is_done = [this, &pending] {
      return node_calls_.is_complete(*pending.node_call_index) &&
             (!pending.tile_progress || pending.tile_progress->is_idle());
    };
    return wait_until(is_done, &pending.operation);
  }

  Status wait_for_task(const Task& task, const Operation* operation) {
    endpoint_->count_communication();
    if (operation && task.is_done() && context_.executor.status().ok()) {
      log_.end_wait(operation->record.sequence_number);
      return {};
    }
    return wait_until([&task] { return task.is_done(); }, operation);
  }

  /// `operation` is null for a barrier or an allocation of the node.
  Status wait_until(const std::function<bool()>& is_done, const Operation* operation) {
    const Topology& topology = context_.topology;
    const bool has_peer = operation && is_point_to_point(*operation);
    log_.begin_wait(has_peer ? std::optional(topology.get_gang_rank(operation->root)) : std::nullopt);
    std::function<void()> before_sleep;
    if (operation && !has_peer && !is_gang())
      before_sleep = [this, operation] { log_.begin_wait(find_awaited_rank(operation->record)); };
    if (!engine_.run_until(is_done, endpoint_->timeout, before_sleep)) {
      context_.executor.report_error(make_error(
          ErrorCode::kDeadlineExceeded, "collective timeout: rank {} made no progress for {:g} s in {}",
          endpoint_->topology.rank, to_seconds(endpoint_->timeout), describe_wait(operation)));
    }
    if (!context_.executor.status().ok()) context_.local.abandon_operation();
    log_.end_wait(operation ? operation->record.sequence_number : 0);
    return context_.executor.status();
  }

  /// The worker sees no operation of a sub-communicator, but reports a wait for a rank that has ended.
  std::optional<uint32_t> find_awaited_rank(const OperationRecord& record) const {
    const std::vector<uint32_t> ranks = log_.list_missing_ranks(record.sequence_number);
    return ranks.empty() ? endpoint_->peers.find_awaited_rank(context_.messenger.communicator_id())
                         : ranks.front();
  }

  std::string describe_wait(const Operation* operation) const {
    if (!operation) return "node_barrier, allocate_node_buffer or create_group";
    const std::string call =
        describe_arguments(operation->record.arguments) + (is_gang() ? "" : " of a sub-communicator");
    if (is_point_to_point(*operation)) {
      return fmt::format("{} with peer {} and tag {}", call, context_.topology.get_gang_rank(operation->root),
                         operation->tag);
    }
    const std::vector<uint32_t> ranks = log_.list_missing_ranks(operation->record.sequence_number);
    return fmt::format("{}; missing ranks of its node: {}{}", call, fmt::join(ranks, ", "),
                       ranks.empty() ? "none" : "");
  }

  std::shared_ptr<Endpoint> endpoint_;
  ProgressEngine& engine_;
  TimelineRecorder& timeline_;
  Context context_;
  std::function<void()> on_first_barrier_;
  CollectiveTuning tuning_;
  OperationLog log_;
  StepBarrier node_barrier_;
  NodeCalls node_calls_;
  ActiveRanks active_ranks_;
  std::function<Status(const OperationRecord&)> idle_checkpoint_handler_;
  std::deque<RegionAllreduce> region_allreduces_;
  std::map<std::pair<uint64_t, size_t>, TileProgress*> incremental_calls_;  ///< By plan and offset.
  std::map<uint64_t, uint64_t> group_counts_;  ///< The calls of create_group, by the digest of their ranks.
  uint64_t started_collective_count_ = 0;
  uint64_t completed_collective_count_ = 0;
};

}  // namespace
}  // namespace lockstep::collectives

namespace lockstep {

Result<std::unique_ptr<RuntimeCommunicator>> create_communicator(CommunicatorOptions options) {
  uint64_t rank_count = 0;
  for (const uint32_t count : options.node_rank_counts) {
    rank_count += count;
    if (count > 0 && count <= collectives::kMaximumLocalRankCount) continue;
    return make_error(ErrorCode::kInvalidArgument, "a node has {} ranks, expected 1 to {}", count,
                      collectives::kMaximumLocalRankCount);
  }
  if (options.rank >= rank_count) {
    return make_error(ErrorCode::kInvalidArgument, "rank {} is not below rank_count {}", options.rank,
                      rank_count);
  }
  collectives::Topology topology(options.rank, std::move(options.node_rank_counts), options.host_rank_count);
  topology.is_single_host = options.uses_single_host_schedules.value_or(topology.is_single_host);
  LOCKSTEP_ASSIGN_OR_RETURN(
      auto memory, collectives::NodeMemory::map_file(options.files.memory.get(), topology.local_rank_count));
  LOCKSTEP_ASSIGN_OR_RETURN(StatusPage page,
                            StatusPage::map_file(options.files.status_page.get(), topology.local_rank_count));
  auto endpoint = std::make_shared<collectives::Endpoint>(topology, memory, std::move(page), options);
  LOCKSTEP_RETURN_IF_ERROR(endpoint->poller.open_descriptors());
  return std::make_unique<collectives::GangCommunicator>(
      std::move(endpoint), collectives::Subgroup{std::move(topology), std::move(memory), 0},
      std::move(options.on_first_barrier));
}

}  // namespace lockstep
