#include "storage/transfer/range_fetch.h"

#include <cstring>
#include <deque>
#include <set>

#include "common/checksum.h"
#include "common/error_message.h"
#include "storage/format/block_key.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumRequestRangeCount = 1024;
constexpr size_t kMaximumHolderRequestCount = 8;
/// Above it, each holder gets only one request at a time.
constexpr size_t kMaximumRequestCount = 32;
constexpr Duration kLookupInterval = 3 * kStallCheckInterval;
/// Replaces TransferContext::read_timeout, because the failure of the read starts the recomputation.
constexpr Duration kRecomputableReadTimeout = std::chrono::seconds(3);
/// A read fails when the hosts of all holders answer no probe for this long, so that another worker repeats
/// it.
constexpr Duration kCutTimeout = std::chrono::seconds(2);

class RangeFetch final : public Operation {
 public:
  RangeFetch(TransferContext& context, FetchPlan plan, std::function<void(const FetchResult&)> on_fetched)
      : context_(context),
        plan_(std::move(plan)),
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
    Duration silence_threshold = kSilenceThreshold;
    Duration stall_duration{};
    Status location_error;  ///< This and `is_recomputable` come from the latest lookup.
    bool is_recomputable = false;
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
  };

  size_t get_block_index(const Piece& piece) const { return plan_.ranges[piece.range_index].block_index; }
  bool is_current(const Piece& piece) const {
    return piece.generation == blocks_[get_block_index(piece)].generation;
  }

  /// Returns the first holder that has not failed, preferably one that is not suspect, or 0.
  uint32_t select_holder(size_t block_index) const {
    uint32_t suspect_id = 0;
    for (const uint32_t holder_id : plan_.blocks[block_index].worker_ids()) {
      const proto::WorkerAddress* address = find_value(plan_.workers, holder_id);
      if (address == nullptr || contains_value(blocks_[block_index].failed_holder_ids, holder_id)) continue;
      if (!context_.peers.is_suspect(*address)) return holder_id;
      if (suspect_id == 0) suspect_id = holder_id;
    }
    return suspect_id;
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
    ready_holder_ids_.insert(holder_id);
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
    for (const uint32_t holder_id : std::exchange(ready_holder_ids_, {})) {
      Holder& holder = holders_[holder_id];
      while (!holder.pieces.empty() && holder.request_count < kMaximumHolderRequestCount &&
             (holder.request_count == 0 || request_count_ < kMaximumRequestCount)) {
        send_read(holder_id, holder);
      }
    }
    if (is_lookup_due_ && !is_lookup_in_flight_) send_lookup();
  }

  void send_read(uint32_t holder_id, Holder& holder) {
    wire::TransferRequest request;
    request.mutable_read()->set_program_sha256(plan_.program_sha256);
    std::vector<Piece> pieces;
    size_t size_bytes = 0;
    for (; !holder.pieces.empty() && pieces.size() < kMaximumRequestRangeCount; holder.pieces.pop_front()) {
      const Piece& piece = holder.pieces.front();
      if (!is_current(piece)) continue;
      if (size_bytes + piece.size_bytes > kChunkSizeBytes) break;
      size_bytes += piece.size_bytes;
      pieces.push_back(piece);
      wire::BlockRange& range = *request.mutable_read()->add_ranges();
      *range.mutable_id() = plan_.blocks[get_block_index(piece)].id();
      range.set_offset(plan_.ranges[piece.range_index].offset + piece.offset);
      range.set_size_bytes(piece.size_bytes);
    }
    if (pieces.empty()) return;
    ++holder.request_count;
    ++request_count_;
    auto on_result = [this, holder_id, size_bytes, pieces = std::move(pieces)](TransferResult result) {
      if (!on_fetched_) return;
      --holders_[holder_id].request_count;
      --request_count_;
      ready_holder_ids_.insert(holder_id);
      if (result.status.ok() && result.payload.bytes.size() != size_bytes) {
        result.status = make_error(ErrorCode::kDataLoss, "worker {} sent {} bytes, expected {}", holder_id,
                                   result.payload.bytes.size(), size_bytes);
      }
      receive_pieces(holder_id, pieces, result);
      advance_fetch();
    };
    context_.peers.send_request(plan_.workers.at(holder_id), std::move(request), {},
                                guard_callback(lifetime_, std::move(on_result)));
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
           (block.holder_id == 0 ||
            context_.peers.get_silence(plan_.workers.at(block.holder_id)) >= block.silence_threshold);
  }

  void check_stalls() {
    for (size_t index = 0; index < blocks_.size(); ++index) {
      Block& block = blocks_[index];
      if (!is_stalled(block)) continue;
      block.stall_duration += kStallCheckInterval;
      is_lookup_due_ |= block.stall_duration % kLookupInterval == Duration();
      const Duration timeout = block.is_recomputable ? kRecomputableReadTimeout : context_.read_timeout;
      if (block.holder_id == 0) {
        if (block.stall_duration >= timeout) return fail_fetch(index);
        continue;
      }
      const Duration silence = context_.peers.get_silence(plan_.workers.at(block.holder_id));
      block.last_failed_holder_id = block.holder_id;
      block.last_error = make_error(ErrorCode::kUnavailable, "worker {} has not answered for {:g} s",
                                    block.holder_id, to_seconds(silence));
      if (are_all_holders_cut_off(index) || (!replace_silent_holder(index) && silence >= timeout))
        return fail_after_silence(index);
    }
    advance_fetch();
  }

  std::vector<const proto::WorkerAddress*> list_remaining_holders(size_t block_index) const {
    std::vector<const proto::WorkerAddress*> holders;
    for (const uint32_t holder_id : plan_.blocks[block_index].worker_ids()) {
      const proto::WorkerAddress* address = find_value(plan_.workers, holder_id);
      if (address != nullptr && !contains_value(blocks_[block_index].failed_holder_ids, holder_id))
        holders.push_back(address);
    }
    return holders;
  }

  bool are_all_holders_cut_off(size_t block_index) {
    if (!context_.may_be_cut_off || !context_.may_be_cut_off()) return false;
    const auto holders = list_remaining_holders(block_index);
    bool are_all_cut_off = !holders.empty();
    for (const auto* holder : holders) are_all_cut_off &= context_.peers.probe_path(*holder) >= kCutTimeout;
    return are_all_cut_off;
  }

  /// Several silent holders make this worker the suspect.
  void fail_after_silence(size_t block_index) {
    const auto is_silent = [this](const auto* holder) { return context_.peers.is_suspect(*holder); };
    if (std::ranges::count_if(list_remaining_holders(block_index), is_silent) > 1)
      blocks_[block_index].last_failed_holder_id = context_.peers.get_local_worker_id();
    fail_fetch(block_index);
  }

  /// Keeps the silent holder until another is connected, because every first connection may be slow.
  bool replace_silent_holder(size_t block_index) {
    const uint32_t holder_id = select_holder(block_index);
    if (holder_id == 0) return false;
    const proto::WorkerAddress& address = plan_.workers.at(holder_id);
    context_.peers.prepare_connection(address);
    if (!context_.peers.is_responsive(address)) return false;
    // The growing threshold lets the read finish when every holder is merely slow.
    blocks_[block_index].silence_threshold += kSilenceThreshold / 2;
    assign_block(block_index, holder_id);
    return true;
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
      block.location_error = to_status(condition->location_error());
      block.is_recomputable = (condition++)->is_recomputable();
      if (!is_stalled(block)) continue;
      if (block.location_error.code() == ErrorCode::kDataLoss ||
          (holder_ids.empty() && context_.fails_without_holder)) {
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
  std::function<void(const FetchResult&)> on_fetched_;  ///< Empty once the fetch has finished.
  std::vector<Block> blocks_;
  std::vector<RangeProgress> range_progress_;
  Status sink_status_;
  size_t missing_range_count_ = 0;
  std::map<uint32_t, Holder> holders_;
  std::set<uint32_t> ready_holder_ids_;  ///< They have new pieces or a free request.
  size_t request_count_ = 0;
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
