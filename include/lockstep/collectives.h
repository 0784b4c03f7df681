// Collective operations between the ranks of one gang attempt. See docs/collectives.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "lockstep/checkpoint.h"
#include "lockstep/collective_description.h"
#include "lockstep/status.h"

namespace lockstep {

class NodeTransport;

/// Who counts as a node in lockstep/node_transport.h and in shared work.
enum class Granularity : uint8_t {
  kNode,  ///< The first rank of each node, for which the other ranks may compute.
  kRank,  ///< Every rank, with its rank as its node index.
};

/// Page-aligned memory that the ranks of a node can access without a copy. It starts as zeros, and a page is
/// committed when it is first touched. Copies share the memory, and the last one releases it.
class SharedBuffer {
 public:
  SharedBuffer() = default;
  SharedBuffer(std::shared_ptr<std::byte> data, size_t size_bytes)
      : data_(std::move(data)), size_bytes_(size_bytes) {}

  MutableByteSpan bytes() const { return {data_.get(), size_bytes_}; }

  template <typename T>
  std::span<T> as_span() const {
    return {reinterpret_cast<T*>(data_.get()), size_bytes_ / sizeof(T)};
  }

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_bytes_ = 0;
};

/// An operation that progresses in the background. Its buffers must stay valid and untouched until `wait`
/// returns. Destruction and assignment wait too. It must not outlive its Communicator.
class [[nodiscard]] Request {
 public:
  class Completion {
   public:
    virtual ~Completion() = default;
    virtual Status wait() = 0;
    virtual bool is_complete() = 0;
  };

  Request() = default;
  Request(Status status) : status_(std::move(status)) {}
  explicit Request(std::unique_ptr<Completion> completion) : completion_(std::move(completion)) {}
  Request(Request&&) noexcept = default;
  Request& operator=(Request other) noexcept {
    std::swap(completion_, other.completion_);
    std::swap(status_, other.status_);
    return *this;
  }
  ~Request() { static_cast<void>(wait()); }

  /// Returns whether the operation has ended, so that `wait` would not block. It advances no operation.
  bool is_complete() const { return !completion_ || completion_->is_complete(); }

  /// Blocks until the operation has ended and returns its outcome, also on later calls.
  Status wait() {
    if (completion_) status_ = std::exchange(completion_, nullptr)->wait();
    return status_;
  }

 private:
  std::unique_ptr<Completion> completion_;
  Status status_;
};

/// One global array of a region allreduce. All fields but the patches are equal on all ranks.
///
/// Patches lie in SharedBuffers. Each side of a patch is on the tile grid, or on or beyond the array's edge;
/// elements outside the array are ignored. Patches may overlap in the array. Memory that is declared more
/// than once for a tile counts once, so any or all ranks of a node may declare the patches of a node buffer.
struct RegionDeclaration {
  int64_t row_count = 0;
  int64_t column_count = 0;
  int64_t tile_size = 32;  ///< The side of a square tile, in elements.
  DataType type = DataType::kInt32;
  uint32_t channel_count = 1;           ///< Consecutive values of `type` in one element.
  std::vector<ArrayPatch> contributed;  ///< The terms of the sum.
  std::vector<ArrayPatch> needed;       ///< Receive the sum. For a sum in place, equal to `contributed`.
};

/// Identifies a planned region allreduce. The plan keeps its patches' buffers allocated.
using RegionPlanId = Identifier<struct RegionPlanTag, uint32_t>;

/// How an allreduce moves data between nodes. journal/decisions/collective-schedules.md compares the choices.
enum class AllreduceSchedule : uint8_t {
  kAutomatic,       ///< Selects by size and node count.
  kTree,            ///< The fewest messages; the root's link limits large sizes.
  kRing,            ///< Only two peers per node, but two steps for every node.
  kCirculant,       ///< The fewest bytes per node, in 2 ceil(log_radix nodes) steps.
  kTwoDimensional,  ///< The same bytes in 4 steps, with about 4 sqrt(nodes) messages per node.
};

/// Overrides for networks on which lockstep-bench-collectives shows a gain. 0 selects automatically.
struct CollectiveTuning {
  AllreduceSchedule schedule = AllreduceSchedule::kAutomatic;
  /// Connections per node pair for large messages, each driven by another rank.
  uint32_t connection_count = 0;
  /// The unit of pipelining, from 4 KiB to 16 MiB.
  uint32_t segment_size_bytes = 0;
  /// At least 2. A step of a tree or circulant schedule involves up to `radix` - 1 peers.
  uint32_t radix = 0;
};

/// All ranks call the same collectives in the same order. They receive the same bits, which do not depend on
/// timing. Not thread-safe.
///
/// An argument that is invalid by itself gives kInvalidArgument and has no effect. Ranks that disagree get
/// kInvalidArgument, and an operation that makes no progress for the stage's collective timeout gives
/// kDeadlineExceeded. After such an error, outputs are unspecified and every later operation fails.
class Communicator {
 public:
  virtual ~Communicator() = default;

  virtual uint32_t rank() const = 0;
  virtual uint32_t rank_count() const = 0;
  /// The ranks of a node are consecutive, and nodes are numbered in rank order.
  virtual uint32_t node_index() const = 0;
  virtual uint32_t local_rank() const = 0;
  virtual std::span<const uint32_t> node_rank_counts() const = 0;
  uint32_t node_count() const { return static_cast<uint32_t>(node_rank_counts().size()); }
  uint32_t local_rank_count() const { return node_rank_counts()[node_index()]; }
  uint32_t get_node_index(Granularity granularity) const {
    return granularity == Granularity::kRank ? rank() : node_index();
  }
  uint32_t get_node_count(Granularity granularity) const {
    return granularity == Granularity::kRank ? rank_count() : node_count();
  }
  /// The gang's ranks that share this machine's cores. It exceeds local_rank_count if several nodes do.
  virtual uint32_t host_rank_count() const = 0;

  /// Collective over `ranks`, which all pass the same list. Returns their communicator, whose rank i is
  /// `ranks[i]`. Its nodes are the runs of consecutive ranks that share memory.
  ///
  /// Its collectives are independent of those of any other communicator, and it can use their buffers. It has
  /// no run_on_first_ranks and no node transport. It must not outlive the gang's communicator, with which it
  /// shares its errors, its background progress and its lack of thread safety. Destruction is not collective.
  virtual Result<std::unique_ptr<Communicator>> create_group(std::span<const uint32_t> ranks) = 0;
  /// Collective. Calls create_group for the ranks that pass the same `color`, in the order of their `key` and
  /// then of their rank. Returns null if this rank passes no color.
  virtual Result<std::unique_ptr<Communicator>> split(std::optional<int64_t> color, int64_t key) = 0;

  /// Allocates a buffer for this rank, which collectives use without staging. Not collective.
  virtual Result<SharedBuffer> allocate_buffer(size_t size_bytes) = 0;
  /// Collective over this node's ranks, which pass the same `size_bytes` and get the same memory. If they all
  /// pass it as the output of an allreduce, broadcast or allgather, the result is written once per node.
  virtual Result<SharedBuffer> allocate_node_buffer(size_t size_bytes) = 0;
  /// Returns when every rank of this node has called it, with their earlier writes visible. It does not wait
  /// for Requests.
  virtual Status node_barrier() = 0;
  /// Collective over this node's ranks, which pass the same `active_rank_count`. The first
  /// `active_rank_count` of them call `body`, and the others sleep and get the result of the first rank's
  /// `body`. A node_barrier precedes `body`, and follows it if it succeeds.
  ///
  /// In `body`, node and region operations, node_barrier and Gang::save_checkpoint involve only the active
  /// ranks. Sends and receives work as usual. Every other collective gives kFailedPrecondition.
  ///
  /// A rank that is not active calls `helper_body` before it sleeps, unless that is empty. It may call only
  /// record_span and the const methods, and must return once `body` has. It counts as waiting for the first
  /// rank, so the stall timeout does not apply to it.
  virtual Status run_on_first_ranks(uint32_t active_rank_count, const std::function<Status()>& body,
                                    const std::function<void()>& helper_body) = 0;
  Status run_on_first_ranks(uint32_t active_rank_count, const std::function<Status()>& body) {
    return run_on_first_ranks(active_rank_count, body, nullptr);
  }
  /// Not collective. With kNode, only a node's first rank may call it. See lockstep/node_transport.h.
  virtual Result<std::unique_ptr<NodeTransport>> open_node_transport(Granularity granularity) = 0;

  /// Collective. Applies to the operations that are called after it.
  virtual Status set_tuning(const CollectiveTuning& tuning) = 0;
  /// Not collective. While `is_enabled` is false, this rank's Requests progress only when it waits for one or
  /// calls advance_requests, which saves the wakeups of a thread. A node's first rank executes its node and
  /// region operations.
  virtual void set_background_progress(bool is_enabled) = 0;
  /// Not collective. Does the work that this rank's Requests have ready, and never blocks. Without such work
  /// it costs at most one system call. Request::wait returns any error.
  virtual void advance_requests() = 0;
  /// Not collective. Adds a span to this rank's timeline, if the job records one.
  virtual void record_span(std::string_view name, TimePoint start_time, TimePoint end_time) = 0;
  /// Not collective. The attempt fails, and is retried, if this rank stays in its own code for `timeout`
  /// while another rank waits for it in a collective. Time in which it waits for the engine or for a CPU does
  /// not count, so slow links and overload cause no failure. Zero, the default, leaves only the stage's
  /// collective timeout.
  virtual void set_stall_timeout(Duration timeout) = 0;

  /// Runs `collective` to completion.
  virtual Status run(const Collective& collective) = 0;
  /// Starts `collective`, and copies its counts. The collectives of `run` and `start` execute one at a time
  /// in call order. Sends and receives are concurrent with everything else.
  virtual Request start(const Collective& collective) = 0;

  /// Collective. Reduces in place one contribution per node: the ranks of a node pass the same range of a
  /// node buffer. It begins once they have all called it, and is concurrent with every other operation. At
  /// most 64 node and region allreduces may have been started since the oldest one that has not been waited
  /// for.
  virtual Request start_node_allreduce(MutableByteSpan values, DataType type, Reduction reduction) = 0;
  /// Like start_node_allreduce, but only node 0 gets the result. The other nodes' `values` are overwritten.
  virtual Request start_node_reduce(MutableByteSpan values, DataType type, Reduction reduction) = 0;

  /// Collective. Plans one exchange that sums all of `arrays`.
  virtual Result<RegionPlanId> plan_region_allreduce(std::span<const RegionDeclaration> arrays) = 0;
  /// Collective. Sets the needed patches to the sum of all contributed patches, with zeros where there is
  /// none. It begins and overlaps like start_node_allreduce, and waits only for the nodes that share tiles.
  ///
  /// `offset_bytes` is added to the address of every patch, which must stay inside its SharedBuffer, so one
  /// plan serves several arrays of equal layout. It is equal on the ranks of a node. Calls with equal offsets
  /// execute in call order. Calls with different offsets are concurrent, and their memory must not overlap.
  virtual Request start_region_allreduce(RegionPlanId plan, size_t offset_bytes) = 0;
  Request start_region_allreduce(RegionPlanId plan) { return start_region_allreduce(plan, 0); }
  /// Like start_region_allreduce, but this rank may write each tile of its contributed patches until it
  /// finishes that tile. A message leaves when all ranks that declared its tiles have finished them.
  /// Request::wait finishes the remaining tiles, and must precede the next call with this plan and offset.
  /// The ranks of a node use the same form, but other nodes may call start_region_allreduce instead.
  virtual Request start_incremental_region_allreduce(RegionPlanId plan, size_t offset_bytes) = 0;
  /// Not collective, and never blocks. Finishes the tiles that lie wholly inside `area` of the plan's array
  /// `array_index`. This rank must not access their patches again until Request::wait returns.
  virtual Status finish_region_tiles(RegionPlanId plan, size_t offset_bytes, size_t array_index,
                                     const Rectangle& area) = 0;

  // Typed, blocking forms of the operations that CollectiveKind describes.

  template <typename T>
  using Input = std::span<const std::type_identity_t<T>>;
  using Counts = std::span<const uint64_t>;

  Status barrier() { return run({}); }

  template <Reducible T>
  Status allreduce(std::span<T> values, Reduction reduction = Reduction::kSum) {
    return allreduce<T>(values, values, reduction);
  }
  template <Reducible T>
  Status allreduce(Input<T> input, std::span<T> output, Reduction reduction = Reduction::kSum) {
    return run(describe<T>({.kind = CollectiveKind::kAllreduce, .reduction = reduction}, input, output));
  }
  template <Reducible T>
  Status reduce(Input<T> input, std::span<T> output, uint32_t root, Reduction reduction = Reduction::kSum) {
    return run(
        describe<T>({.kind = CollectiveKind::kReduce, .reduction = reduction, .root = root}, input, output));
  }
  template <Reducible T>
  Status reduce_scatter(Input<T> input, std::span<T> output, Reduction reduction = Reduction::kSum) {
    return run(describe<T>({.kind = CollectiveKind::kReduceScatter, .reduction = reduction}, input, output));
  }
  template <typename T>
  Status broadcast(std::span<T> values, uint32_t root) {
    return run(describe<T>({.kind = CollectiveKind::kBroadcast, .root = root}, {}, values));
  }
  template <typename T>
  Status allgather(Input<T> input, std::span<T> output) {
    return run(describe<T>({.kind = CollectiveKind::kAllgather}, input, output));
  }
  template <typename T>
  Status allgather_v(Input<T> input, std::span<T> output, Counts output_counts) {
    static_assert(sizeof(T) == get_element_size(get_data_type<T>()), "pass other types as bytes");
    return run(
        describe<T>({.kind = CollectiveKind::kAllgatherV, .output_counts = output_counts}, input, output));
  }
  template <typename T>
  Status gather(Input<T> input, std::span<T> output, uint32_t root) {
    return run(describe<T>({.kind = CollectiveKind::kGather, .root = root}, input, output));
  }
  template <typename T>
  Status scatter(Input<T> input, std::span<T> output, uint32_t root) {
    return run(describe<T>({.kind = CollectiveKind::kScatter, .root = root}, input, output));
  }
  template <typename T>
  Status gather_v(Input<T> input, std::span<T> output, Counts output_counts, uint32_t root) {
    static_assert(sizeof(T) == get_element_size(get_data_type<T>()), "pass other types as bytes");
    return run(describe<T>({.kind = CollectiveKind::kGatherV, .root = root, .output_counts = output_counts},
                           input, output));
  }
  template <typename T>
  Status scatter_v(Input<T> input, Counts input_counts, std::span<T> output, uint32_t root) {
    static_assert(sizeof(T) == get_element_size(get_data_type<T>()), "pass other types as bytes");
    return run(describe<T>({.kind = CollectiveKind::kScatterV, .root = root, .input_counts = input_counts},
                           input, output));
  }
  template <Reducible T>
  Status reduce_scatter_v(Input<T> input, Counts input_counts, std::span<T> output,
                          Reduction reduction = Reduction::kSum) {
    return run(describe<T>(
        {.kind = CollectiveKind::kReduceScatterV, .reduction = reduction, .input_counts = input_counts},
        input, output));
  }
  template <typename T>
  Status all_to_all(Input<T> input, std::span<T> output) {
    return run(describe<T>({.kind = CollectiveKind::kAllToAll}, input, output));
  }
  template <typename T>
  Status all_to_all_v(Input<T> input, Counts input_counts, std::span<T> output, Counts output_counts) {
    static_assert(sizeof(T) == get_element_size(get_data_type<T>()), "pass other types as bytes");
    return run(describe<T>(
        {.kind = CollectiveKind::kAllToAllV, .input_counts = input_counts, .output_counts = output_counts},
        input, output));
  }
  template <typename T>
  Status send(std::span<T> values, uint32_t peer, uint32_t tag = 0) {
    return run(describe<std::remove_const_t<T>>({.kind = CollectiveKind::kSend, .peer = peer, .tag = tag},
                                                values, {}));
  }
  template <typename T>
  Status receive(std::span<T> values, uint32_t peer, uint32_t tag = 0) {
    return run(describe<T>({.kind = CollectiveKind::kReceive, .peer = peer, .tag = tag}, {}, values));
  }

  // Typed, asynchronous forms of the reductions in place.

  template <Reducible T>
  Request start_allreduce(std::span<T> values, Reduction reduction = Reduction::kSum) {
    return start(describe<T>({.kind = CollectiveKind::kAllreduce, .reduction = reduction}, values, values));
  }
  template <Reducible T>
  Request start_node_allreduce(std::span<T> values, Reduction reduction = Reduction::kSum) {
    return start_node_allreduce(std::as_writable_bytes(values), get_data_type<T>(), reduction);
  }
  template <Reducible T>
  Request start_node_reduce(std::span<T> values, Reduction reduction = Reduction::kSum) {
    return start_node_reduce(std::as_writable_bytes(values), get_data_type<T>(), reduction);
  }

 private:
  template <typename T>
  static Collective describe(Collective collective, std::span<const T> input, std::span<T> output) {
    collective.input = std::as_bytes(input);
    collective.output = std::as_writable_bytes(output);
    collective.type = get_data_type<T>();
    collective.type_digest = get_type_digest<T>();
    return collective;
  }
};

/// Records its own lifetime with Communicator::record_span. `name` must outlive it.
class TimelineSpan {
 public:
  TimelineSpan(Communicator& communicator, std::string_view name)
      : communicator_(communicator), name_(name) {}
  TimelineSpan(const TimelineSpan&) = delete;
  TimelineSpan& operator=(const TimelineSpan&) = delete;
  ~TimelineSpan() { communicator_.record_span(name_, start_time_, Clock::now()); }

 private:
  Communicator& communicator_;
  std::string_view name_;
  TimePoint start_time_ = Clock::now();
};

}  // namespace lockstep
