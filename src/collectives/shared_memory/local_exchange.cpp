#include "collectives/shared_memory/local_exchange.h"

#include "collectives/shared_memory/non_temporal_copy.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

/// From this mean size of a block, a system call costs less than the copy to a staging slot.
constexpr size_t kMinimumProcessReadSizeBytes = 32 * kKibibyte;
/// An output of this size does not stay in a core's share of the caches.
constexpr size_t kMinimumNonTemporalSizeBytes = 4 * kMebibyte;

/// Each rank copies the blocks that it receives: directly from a large input that it can read, and otherwise
/// from the sender's staging slot, which holds one piece of each block per round.
class LocalExchange {
 public:
  LocalExchange(Context& context, const Operation& operation)
      : memory_(*context.memory),
        local_(context.local),
        operation_(operation),
        own_rank_(context.topology.local_rank),
        rank_count_(context.topology.local_rank_count),
        first_rank_(context.topology.get_first_local_rank()),
        is_personalized_(operation.kind == kScatter || operation.kind == kAllToAll ||
                         operation.kind == kAllToAllV),
        block_count_(is_personalized_ ? rank_count_ : 1),
        table_size_bytes_(operation.kind == kAllToAllV
                              ? round_up((rank_count_ + 1) * sizeof(size_t), kCacheLineSizeBytes)
                              : 0),
        piece_size_bytes_(LocalGroup::kRoundSizeBytes / std::max(block_count_, 2U) / kCacheLineSizeBytes *
                          kCacheLineSizeBytes) {
    for (uint32_t index = 0; index < block_count_; ++index) {
      staged_size_bytes_ = std::max(staged_size_bytes_, get_source(index).size());
    }
    // Staging is faster if all ranks would pin the same pages, or if the root of a gather would pin all
    // pages.
    const bool exposes_input = is_personalized_ && operation.input.size() / context.topology.rank_count >=
                                                       kMinimumProcessReadSizeBytes;
    own_ = local_.make_announcement(operation, exposes_input);
    if (staged_size_bytes_ > LocalGroup::kMaximumEagerSizeBytes &&
        own_.input_offset != Announcement::kPrivate) {
      staged_size_bytes_ = kDirect;
    }
    own_.parameter = staged_size_bytes_;
  }

  /// Stages the first round, and announces it.
  Task begin_exchange() {
    stage_pieces(0);
    if (table_size_bytes_ > 0) {
      copy_bytes(std::as_bytes(std::span(operation_.input_offsets).subspan(first_rank_, rank_count_ + 1)),
                 local_.get_slot(own_rank_));
    }
    return local_.exchange_announcements(own_);
  }

  /// Verifies that each block of an all-to-all has the size that this rank expects.
  Status check_block_sizes() const {
    for (uint32_t sender = 0; table_size_bytes_ > 0 && sender < rank_count_; ++sender) {
      const size_t size_bytes = get_table(sender)[own_rank_ + 1] - get_table(sender)[own_rank_];
      if (size_bytes == get_destination(sender).size()) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "collective mismatch in all_to_all_v: the input_counts of rank {0} give {2} bytes for rank "
          "{1}, but the output_counts of rank {1} give {3} bytes",
          first_rank_ + sender, first_rank_ + own_rank_, size_bytes, get_destination(sender).size());
    }
    return {};
  }

  /// If the node has a single shared output, writes this rank's block to it and returns true.
  bool write_common_output() const {
    std::byte* output = is_personalized_ ? nullptr : local_.find_common_output();
    if (!output) return false;
    copy_bytes(operation_.input,
               output + (operation_.kind == kBroadcast ? 0 : operation_.get_output_offset(own_rank_)));
    return true;
  }

  void stage_pieces(size_t position) const {
    local_.begin_round();
    if (staged_size_bytes_ == kDirect || rank_count_ == 1) return;
    if (operation_.kind == kGather && operation_.root == own_rank_) return;
    for (uint32_t index = 0; index < block_count_; ++index) {
      if (is_personalized_ && index == own_rank_) continue;
      copy_to_staging_slot(clip_span(get_source(index), position, piece_size_bytes_),
                           get_staged_piece(own_rank_, staged_size_bytes_, index), operation_.input.size());
    }
  }

  /// Copies the whole blocks of the ranks that stage nothing.
  Task read_direct_blocks() const {
    for (uint32_t distance = 0; distance < rank_count_; ++distance) {
      const uint32_t sender = (own_rank_ + distance) % rank_count_;
      const MutableByteSpan destination = get_destination(sender);
      const Announcement& announcement = local_.get_announcement(sender);
      if (announcement.parameter != kDirect || destination.empty()) continue;
      if (sender == own_rank_) {
        copy_block(get_source(own_rank_).data(), destination);
      } else if (announcement.has_process_input()) {
        co_await local_.read_process_input(sender, get_source_offset(sender), destination);
      } else {
        copy_block(memory_.get_address(announcement.input_offset + get_source_offset(sender)), destination);
      }
    }
  }

  void collect_pieces(size_t position) const {
    for (uint32_t distance = 0; distance < rank_count_; ++distance) {
      const uint32_t sender = (own_rank_ + distance) % rank_count_;
      const uint64_t staged_size_bytes = local_.get_announcement(sender).parameter;
      if (staged_size_bytes == kDirect) continue;
      const MutableByteSpan piece = clip_span(get_destination(sender), position, piece_size_bytes_);
      const std::byte* source =
          sender == own_rank_ ? clip_span(get_source(own_rank_), position, 0).data()
                              : get_staged_piece(sender, staged_size_bytes, is_personalized_ ? own_rank_ : 0);
      if (operation_.kind == kGather) {
        copy_block(source, piece);
      } else {  // Non-temporal stores are slower if all ranks copy from staging slots.
        copy_bytes({source, piece.size()}, piece.data());
      }
    }
  }

  size_t piece_size_bytes() const { return piece_size_bytes_; }

  /// A rank announces the size of its largest staged block, or this if the others read its input directly.
  static constexpr uint64_t kDirect = UINT64_MAX;

 private:
  void copy_block(const std::byte* source, MutableByteSpan destination) const {
    if (source == destination.data()) return;
    const auto copy =
        operation_.output.size() >= kMinimumNonTemporalSizeBytes ? copy_non_temporally : copy_bytes;
    copy({source, destination.size()}, destination.data());
  }

  ByteSpan get_source(uint32_t receiver) const {
    return is_personalized_ ? operation_.get_input_block(first_rank_ + receiver) : operation_.input;
  }

  MutableByteSpan get_destination(uint32_t sender) const {
    if (operation_.kind != kBroadcast && operation_.kind != kScatter)
      return operation_.get_output_block(first_rank_ + sender);
    return sender == operation_.root ? operation_.output : MutableByteSpan();
  }

  /// Returns the sender's input offsets, which precede the pieces of the first round.
  const size_t* get_table(uint32_t sender) const {
    return reinterpret_cast<const size_t*>(local_.get_slot(sender));
  }

  std::byte* get_staged_piece(uint32_t sender, size_t staged_size_bytes, uint32_t index) const {
    return local_.get_slot(sender) + table_size_bytes_ +
           index * std::min(staged_size_bytes, piece_size_bytes_);
  }

  /// Returns where this rank's block begins in the input of `sender`.
  size_t get_source_offset(uint32_t sender) const {
    if (!is_personalized_) return 0;
    return table_size_bytes_ > 0 ? get_table(sender)[own_rank_]
                                 : operation_.get_input_offset(first_rank_ + own_rank_);
  }

  const NodeMemory& memory_;
  LocalGroup& local_;
  const Operation& operation_;
  uint32_t own_rank_;
  uint32_t rank_count_;
  uint32_t first_rank_;
  bool is_personalized_;  ///< Whether a sender has a different block for each receiver.
  uint32_t block_count_;
  size_t table_size_bytes_;
  size_t piece_size_bytes_;
  size_t staged_size_bytes_ = 0;
  Announcement own_;
};

}  // namespace

Task exchange_within_node(Context& context, const Operation& operation) {
  LocalGroup& local = context.local;
  LocalExchange exchange(context, operation);
  co_await exchange.begin_exchange();
  if (const Status status = exchange.check_block_sizes(); !status.ok())
    co_await context.executor.report_error(status);
  if (exchange.write_common_output()) {
    co_await local.synchronize();
    co_return;
  }
  bool has_direct_access = false;
  size_t staged_size_bytes = 0;
  for (uint32_t local_rank = 0; local_rank < context.topology.local_rank_count; ++local_rank) {
    const Announcement& announcement = local.get_announcement(local_rank);
    if (announcement.parameter == LocalExchange::kDirect) {
      has_direct_access = true;
    } else {
      staged_size_bytes = std::max(staged_size_bytes, announcement.parameter);
    }
  }
  if (has_direct_access) co_await exchange.read_direct_blocks();
  exchange.collect_pieces(0);
  for (size_t position = exchange.piece_size_bytes(); position < staged_size_bytes;
       position += exchange.piece_size_bytes()) {
    exchange.stage_pieces(position);
    co_await local.synchronize();
    exchange.collect_pieces(position);
  }
  if (has_direct_access) co_await local.synchronize();
}

}  // namespace lockstep::collectives
