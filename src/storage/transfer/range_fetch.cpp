#include "storage/transfer/range_fetch.h"

#include <cstring>
#include <deque>
#include <set>

#include "common/checksum.h"
#include "common/error_message.h"
#include "storage/format/block_key.h"
#include "storage/format/containers.h"
#include "storage/transfer/holder_progress.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumRequestRangeCount = 1024;
constexpr size_t kMaximumHolderRequestCount = 8;
/// Bounds the requested bytes. If hundreds of holders answered at once, the queue at the reader's link would
/// cause retransmissions, and healthy holders would appear to lag.
constexpr size_t kWindowSizeBytes = kMaximumHolderRequestCount * kChunkSizeBytes;
/// An unanswered request leaves the window after this many stall checks, so a slow holder blocks no other.
constexpr uint64_t kWindowCheckCount = 3;
constexpr Duration kLookupInterval = 6 * kStallCheckInterval;
/// For each kStallCheckInterval. When all first connections are slow, further ones would only add to that.
constexpr int kMaximumSampleCount = 2;

/// Returns whether connecting to the preferred holders would take longer than the transfer.
bool is_latency_bound(const FetchPlan& plan) {
  // The order of a program file's holders forms the tree of its downloads.
  if (!plan.program_sha256.empty()) return false;
  std::set<uint32_t> holder_ids;
  for (const proto::BlockRef& block : plan.blocks) {
    if (!block.worker_ids().empty()) holder_ids.insert(block.worker_ids(0));
  }
  uint64_t size_bytes = 0;
  for (const FetchRange& range : plan.ranges) size_bytes += range.size_bytes;
  return size_bytes < kConnectionCostBytes * holder_ids.size();
}

class RangeFetch final : public Operation {
 public:
  RangeFetch(TransferContext& context, FetchPlan plan, std::function<void(const FetchResult&)> on_fetched)
      : context_(context),
        plan_(std::move(plan)),
        prefers_connected_holders_(is_latency_bound(plan_)),
        on_fetched_(std::move(on_fetched)),
        blocks_(plan_.blocks.size()),
        timer_(context.peers.get_loop()) {
    const uint32_t local_worker_id = context.peers.get_local_worker_id();
    plan_.workers[local_worker_id].set_worker_id(local_worker_id);
    uint64_t sink_offset = 0;
    for (size_t index = 0; index < plan_.ranges.size(); sink_offset += plan_.ranges[index++].size_bytes) {
      range_progress_.push_back({sink_offset});
      if (plan_.ranges[index].size_bytes == 0) continue;
      blocks_[plan_.ranges[index].block_index].range_indexes.insert(index);
      ++missing_range_count_;
    }
    context.peers.get_loop().post(guard_callback(lifetime_, [this] {
      timer_.start_periodic(kStallCheckInterval, [this] { check_stalls(); });
      for (size_t index = 0; index < blocks_.size(); ++index) assign_block(index, select_holder(index));
      advance_fetch();
    }));
  }

 private:
  struct Block {
    std::set<size_t> range_indexes;  ///< The ranges that are not verified yet.
    uint32_t holder_id = 0;          ///< 0: the block waits for new locations.
    uint64_t generation = 0;         ///< Counts assignments. Pieces of earlier ones are ignored.
    std::vector<uint32_t> failed_holder_ids;
    int move_count = 0;  ///< From a lagging holder to a faster one.
    Duration stall_duration{};
    Status location_error;  ///< From the latest lookup.
    Status last_error{ErrorCode::kUnavailable, "the coordinator does not answer"};
    uint32_t last_failed_holder_id = 0;
  };

  struct RangeProgress {
    uint64_t sink_offset = 0;
    uint64_t received_bytes = 0;
    uint32_t crc32c = 0;  ///< Of the received bytes. A holder answers the reads of a block in order.
  };

  struct Piece {
    size_t range_index = 0;
    size_t offset = 0;  ///< In the range.
    size_t size_bytes = 0;
    uint64_t generation = 0;
  };

  struct Holder {
    std::deque<Piece> pieces;
    size_t request_count = 0;
    bool is_ready = false;  ///< Whether it is in `ready_holder_ids_`.
    bool was_sampled = false;
    bool is_unreachable = false;
  };

  size_t get_block_index(const Piece& piece) const { return plan_.ranges[piece.range_index].block_index; }
  bool is_current(const Piece& piece) const {
    return piece.generation == blocks_[get_block_index(piece)].generation;
  }

  /// Returns the holders that have not failed, best first.
  std::vector<uint32_t> list_usable_holders(size_t block_index) const {
    std::vector<uint32_t> holder_ids = to_vector(plan_.blocks[block_index].worker_ids());
    std::erase_if(holder_ids, [&](uint32_t holder_id) {
      return !plan_.workers.contains(holder_id) ||
             contains_value(blocks_[block_index].failed_holder_ids, holder_id);
    });
    std::ranges::stable_sort(holder_ids, {}, [&, now = context_.get_time()](uint32_t holder_id) {
      const proto::WorkerAddress& address = plan_.workers.at(holder_id);
      const bool is_remote = holder_id != context_.peers.get_local_worker_id();
      return std::tuple(context_.peers.is_silent(address), is_remote && address.is_unhealthy(),
                        context_.slow_holders.contains_worker(holder_id, now),
                        prefers_connected_holders_ && !context_.peers.is_connected(address));
    });
    return holder_ids;
  }

  uint32_t select_holder(size_t block_index) const {
    const std::vector<uint32_t> holder_ids = list_usable_holders(block_index);
    return holder_ids.empty() ? 0 : holder_ids[0];
  }

  /// Restarts the unverified ranges of the block on `holder_id`.
  void assign_block(size_t block_index, uint32_t holder_id) {
    Block& block = blocks_[block_index];
    if (block.range_indexes.empty()) return;
    block.holder_id = holder_id;
    ++block.generation;
    if (holder_id == 0) {
      is_lookup_due_ |= block.stall_duration == Duration();
      return;
    }
    for (const size_t range_index : block.range_indexes) {
      const size_t size_bytes = plan_.ranges[range_index].size_bytes;
      range_progress_[range_index] = {range_progress_[range_index].sink_offset};
      for (size_t offset = 0; offset < size_bytes; offset += kChunkSizeBytes) {
        holders_[holder_id].pieces.push_back(
            {range_index, offset, std::min(kChunkSizeBytes, size_bytes - offset), block.generation});
      }
    }
    enqueue_holder(holder_id);
  }

  void enqueue_holder(uint32_t holder_id) {
    Holder& holder = holders_[holder_id];
    if (holder.pieces.empty() || holder.request_count >= kMaximumHolderRequestCount) return;
    if (!std::exchange(holder.is_ready, true)) ready_holder_ids_.push_back(holder_id);
  }

  size_t get_window_bytes() const {
    size_t total_size_bytes = 0;
    for (const auto& [check_index, size_bytes] : window_bytes_) total_size_bytes += size_bytes;
    return total_size_bytes;
  }

  void fail_holder(size_t block_index, Status error) {
    Block& block = blocks_[block_index];
    block.last_error = std::move(error);
    block.last_failed_holder_id = block.holder_id;
    block.failed_holder_ids.push_back(block.holder_id);
    assign_block(block_index, select_holder(block_index));
  }

  /// Ends every event handler, because it may destroy this object.
  void advance_fetch() {
    if (!sink_status_.ok()) return finish_fetch(sink_status_, 0);
    if (missing_range_count_ == 0) return finish_fetch({}, last_holder_id_);
    while (!ready_holder_ids_.empty() && get_window_bytes() < kWindowSizeBytes) {
      const uint32_t holder_id = ready_holder_ids_.front();
      ready_holder_ids_.pop_front();
      holders_[holder_id].is_ready = false;
      send_read(holder_id, holders_[holder_id]);
      enqueue_holder(holder_id);
    }
    if (is_lookup_due_ && !is_lookup_in_flight_) send_lookup();
  }

  void send_read(uint32_t holder_id, Holder& holder) {
    std::vector<Piece> pieces;
    size_t size_bytes = 0;
    for (; !holder.pieces.empty() && pieces.size() < kMaximumRequestRangeCount; holder.pieces.pop_front()) {
      const Piece& piece = holder.pieces.front();
      if (!is_current(piece)) continue;
      if (size_bytes + piece.size_bytes > kChunkSizeBytes) break;
      size_bytes += piece.size_bytes;
      pieces.push_back(piece);
    }
    if (!pieces.empty()) request_pieces(holder_id, std::move(pieces));
  }

  void request_pieces(uint32_t holder_id, std::vector<Piece> pieces) {
    TransferCall call;
    call.request.mutable_read()->set_program_sha256(plan_.program_sha256);
    size_t size_bytes = 0;
    for (const Piece& piece : pieces) {
      wire::BlockRange& range = *call.request.mutable_read()->add_ranges();
      *range.mutable_id() = plan_.blocks[get_block_index(piece)].id();
      range.set_offset(plan_.ranges[piece.range_index].offset + piece.offset);
      range.set_size_bytes(piece.size_bytes);
      size_bytes += piece.size_bytes;
    }
    ++holders_[holder_id].request_count;
    window_bytes_[check_count_] += size_bytes;
    call.is_obsolete = [observer = lifetime_.observe()] { return observer.expired(); };
    call.on_result = guard_callback(lifetime_, [this, holder_id, size_bytes, check_index = check_count_,
                                                pieces = std::move(pieces)](TransferResult result) {
      if (window_bytes_.contains(check_index)) window_bytes_[check_index] -= size_bytes;
      if (on_fetched_) handle_read_result(holder_id, pieces, size_bytes, std::move(result));
    });
    context_.peers.start_call(plan_.workers.at(holder_id), std::move(call));
  }

  void handle_read_result(uint32_t holder_id, const std::vector<Piece>& pieces, size_t size_bytes,
                          TransferResult result) {
    --holders_[holder_id].request_count;
    holders_[holder_id].is_unreachable = result.is_unreachable;
    enqueue_holder(holder_id);
    if (result.status.ok() && result.payload.bytes.size() != size_bytes) {
      result.status = make_error(ErrorCode::kDataLoss, "worker {} sent {} bytes, expected {}", holder_id,
                                 result.payload.bytes.size(), size_bytes);
    }
    if (result.status.ok()) holder_progress_.record_response(holder_id, size_bytes);
    receive_pieces(holder_id, pieces, result);
    advance_fetch();
  }

  void receive_pieces(uint32_t holder_id, const std::vector<Piece>& pieces, const TransferResult& result) {
    size_t offset = 0;
    for (uint32_t index = 0; index < pieces.size(); offset += pieces[index++].size_bytes) {
      const Piece& piece = pieces[index];
      if (!is_current(piece)) continue;
      if (!result.status.ok()) {
        fail_holder(get_block_index(piece), result.status);
      } else if (contains_value(result.missing_range_indexes, index)) {
        if (plan_.program_sha256.empty()) {
          context_.peers.request_verification(plan_.workers.at(holder_id),
                                              plan_.blocks[get_block_index(piece)].id());
        }
        fail_holder(get_block_index(piece),
                    make_error(ErrorCode::kDataLoss, "worker {} has no replica", holder_id));
      } else {
        store_piece(holder_id, piece, result.payload.bytes.subspan(offset, piece.size_bytes));
      }
    }
  }

  void store_piece(uint32_t holder_id, const Piece& piece, ByteSpan bytes) {
    const FetchRange& range = plan_.ranges[piece.range_index];
    RangeProgress& progress = range_progress_[piece.range_index];
    if (range.crc32c) progress.crc32c = compute_crc32c(bytes, progress.crc32c);
    if (sink_status_.ok()) sink_status_ = plan_.store_bytes(progress.sink_offset + piece.offset, bytes);
    if ((progress.received_bytes += bytes.size()) < range.size_bytes) return;
    if (range.crc32c && progress.crc32c != *range.crc32c) {
      context_.peers.request_verification(plan_.workers.at(holder_id), plan_.blocks[range.block_index].id());
      return fail_holder(
          range.block_index,
          make_error(ErrorCode::kDataLoss, "the replica on worker {} fails its checksum", holder_id));
    }
    blocks_[range.block_index].range_indexes.erase(piece.range_index);
    blocks_[range.block_index].stall_duration = {};
    last_holder_id_ = holder_id;
    --missing_range_count_;
  }

  bool is_stalled(const Block& block) const {
    return !block.range_indexes.empty() &&
           (block.holder_id == 0 || context_.peers.is_silent(plan_.workers.at(block.holder_id)));
  }

  void check_stalls() {
    // This limits the wait for a holder that refuses connections, or for the catalog's answer.
    const Duration timeout =
        context_.holder_wait_timeout.value_or(context_.peers.get_timeouts().link_timeout);
    for (size_t index = 0; index < blocks_.size(); ++index) {
      Block& block = blocks_[index];
      if (!is_stalled(block)) continue;
      block.stall_duration += kStallCheckInterval;
      is_lookup_due_ |= block.stall_duration % kLookupInterval == Duration();
      if (block.holder_id == 0 && block.stall_duration >= timeout) return fail_fetch(index);
    }
    hedge_lagging_holders();
    window_bytes_.erase(++check_count_ - kWindowCheckCount);
    advance_fetch();
  }

  void hedge_lagging_holders() {
    std::map<uint32_t, uint64_t> backlog_bytes;
    for (const auto& [holder_id, holder] : holders_) {
      if (holder.request_count > 0) backlog_bytes[holder_id] = 0;
    }
    for (const Block& block : blocks_) {
      if (!backlog_bytes.contains(block.holder_id)) continue;
      for (const size_t index : block.range_indexes)
        backlog_bytes[block.holder_id] +=
            plan_.ranges[index].size_bytes - range_progress_[index].received_bytes;
    }
    holder_progress_.record_interval(kStallCheckInterval, backlog_bytes);
    sample_count_ = 0;
    for (size_t index = 0; index < blocks_.size(); ++index) {
      const Block& block = blocks_[index];
      if (block.range_indexes.empty() || !backlog_bytes.contains(block.holder_id)) continue;
      // A worker delays the read of a program file while it fetches that file itself.
      if (is_stalled(block) ||
          (plan_.program_sha256.empty() &&
           holder_progress_.is_lagging(block.holder_id, context_.peers.get_local_worker_id())))
        hedge_block(index);
    }
  }

  /// Keeps the block's holder until another one has proved to be faster.
  void hedge_block(size_t block_index) {
    Block& block = blocks_[block_index];
    uint64_t size_bytes = 0;
    for (const size_t index : block.range_indexes) size_bytes += plan_.ranges[index].size_bytes;
    for (const uint32_t other_id : list_usable_holders(block_index)) {
      if (other_id == block.holder_id) continue;
      const HolderProgress::Action action =
          holder_progress_.select_action(block.holder_id, other_id, size_bytes, block.move_count);
      if (action == HolderProgress::Action::kMeasure) request_sample(block, other_id);
      if (action != HolderProgress::Action::kMove) continue;
      context_.slow_holders.add_worker(block.holder_id, context_.get_time());
      ++block.move_count;
      return assign_block(block_index, other_id);
    }
  }

  /// Reads up to one chunk of the block only to measure the holder. No assignment has generation 0.
  void request_sample(const Block& block, uint32_t holder_id) {
    Holder& holder = holders_[holder_id];
    if (holder.request_count > 0 || holder.was_sampled || sample_count_ == kMaximumSampleCount) return;
    holder.was_sampled = true;
    ++sample_count_;
    std::vector<Piece> pieces;
    size_t remaining_bytes = kChunkSizeBytes;
    for (const size_t index : block.range_indexes) {
      if (remaining_bytes == 0 || pieces.size() == kMaximumRequestRangeCount) break;
      pieces.push_back(
          {.range_index = index, .size_bytes = std::min(remaining_bytes, plan_.ranges[index].size_bytes)});
      remaining_bytes -= pieces.back().size_bytes;
    }
    request_pieces(holder_id, std::move(pieces));
  }

  void send_lookup() {
    is_lookup_due_ = false;
    wire::Lookup lookup;
    std::vector<size_t> block_indexes;
    for (size_t index = 0; index < blocks_.size(); ++index) {
      if (!is_stalled(blocks_[index])) continue;
      blocks_[index].stall_duration = std::max(blocks_[index].stall_duration, kStallCheckInterval);
      block_indexes.push_back(index);
      *lookup.mutable_locations()->add_parts()->mutable_block() = plan_.blocks[index];
    }
    if (block_indexes.empty()) return;
    is_lookup_in_flight_ = true;
    auto on_result = [this, block_indexes](const Result<wire::LookupResult>& result) {
      is_lookup_in_flight_ = false;
      if (on_fetched_ && result.ok() &&
          std::cmp_equal(result->locations().parts_size(), block_indexes.size()) &&
          std::cmp_equal(result->conditions_size(), block_indexes.size())) {
        apply_locations(block_indexes, *result);
      }
    };
    context_.send_lookup(std::move(lookup), guard_callback(lifetime_, std::move(on_result)));
  }

  void apply_locations(const std::vector<size_t>& block_indexes, const wire::LookupResult& result) {
    for (const proto::WorkerAddress& address : result.locations().workers())
      plan_.workers[address.worker_id()] = address;
    auto part = result.locations().parts().begin();
    auto condition = result.conditions().begin();
    for (const size_t index : block_indexes) {
      const auto& holder_ids = (part++)->block().worker_ids();
      Block& block = blocks_[index];
      block.location_error = to_status((condition++)->location_error());
      if (!is_stalled(block)) continue;
      if (block.location_error.code() == ErrorCode::kDataLoss) return fail_fetch(index);
      const auto is_unreachable = [this](uint32_t holder_id) { return holders_[holder_id].is_unreachable; };
      if (!context_.holder_wait_timeout &&
          std::all_of(holder_ids.begin(), holder_ids.end(), is_unreachable)) {
        // The reader is the common end of several failed links.
        if (holder_ids.size() > 1) block.last_failed_holder_id = context_.peers.get_local_worker_id();
        return fail_fetch(index);
      }
      *plan_.blocks[index].mutable_worker_ids() = holder_ids;
      block.failed_holder_ids.clear();
      if (block.holder_id == 0) assign_block(index, select_holder(index));
    }
    advance_fetch();
  }

  void fail_fetch(size_t block_index) {
    const Block& block = blocks_[block_index];
    if (!block.location_error.ok()) return finish_fetch(block.location_error, block.last_failed_holder_id);
    const std::string block_name = format_block_key(to_block_key(plan_.blocks[block_index].id()));
    finish_fetch(block.last_error.with_context("cannot read block " + block_name),
                 block.last_failed_holder_id);
  }

  void finish_fetch(Status status, uint32_t holder_id) {
    timer_.cancel();
    std::exchange(on_fetched_, nullptr)({std::move(status), plan_.workers[holder_id]});
  }

  TransferContext& context_;
  FetchPlan plan_;
  const bool prefers_connected_holders_;
  std::function<void(const FetchResult&)> on_fetched_;  ///< Empty once the fetch has finished.
  std::vector<Block> blocks_;
  std::vector<RangeProgress> range_progress_;
  Status sink_status_;
  size_t missing_range_count_ = 0;
  std::map<uint32_t, Holder> holders_;
  std::deque<uint32_t> ready_holder_ids_;  ///< They have pieces and a free request, and take turns.
  uint64_t check_count_ = 0;
  std::map<uint64_t, size_t>
      window_bytes_;  ///< Of the pending requests, by the `check_count_` at their start.
  HolderProgress holder_progress_;
  int sample_count_ = 0;  ///< In the current interval.
  uint32_t last_holder_id_ = 0;
  bool is_lookup_due_ = false;
  bool is_lookup_in_flight_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace

RangeSink make_buffer_sink(std::byte* buffer) {
  return [buffer](uint64_t offset, ByteSpan bytes) {
    std::memcpy(buffer + offset, bytes.data(), bytes.size());
    return Status();
  };
}

PendingOperation fetch_ranges(TransferContext& context, FetchPlan plan,
                              std::function<void(const FetchResult&)> on_fetched) {
  return std::make_unique<RangeFetch>(context, std::move(plan), std::move(on_fetched));
}

}  // namespace lockstep::storage
