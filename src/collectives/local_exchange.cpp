#include "collectives/local_exchange.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

constexpr size_t kRoundSizeBytes = 256 * kKibibyte;

/// Each rank copies the blocks that it receives: directly from a large shared input, and otherwise from the
/// sender's staging slot, which holds one piece of each block per round.
class LocalExchange {
 public:
  LocalExchange(Context& context, const Operation& operation)
      : context_(context),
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
        piece_size_bytes_(kRoundSizeBytes / std::max(block_count_, 2U) / kCacheLineSizeBytes *
                          kCacheLineSizeBytes) {
    for (uint32_t index = 0; index < block_count_; ++index) {
      staged_size_bytes_ = std::max(staged_size_bytes_, get_source(index).size());
    }
    if (staged_size_bytes_ > LocalGroup::kMaximumEagerSizeBytes &&
        context.memory->contains(operation.input.data())) {
      staged_size_bytes_ = kDirect;
    }
  }

  /// Stages the first round, and returns the parameter to announce.
  uint64_t begin_exchange() {
    stage_pieces(0);
    if (table_size_bytes_ > 0) {
      copy_bytes(std::as_bytes(std::span(operation_.input_offsets).subspan(first_rank_, rank_count_ + 1)),
                 local_.get_slot(own_rank_));
    }
    return staged_size_bytes_;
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
      copy_bytes(clip_span(get_source(index), position, piece_size_bytes_),
                 get_staged_piece(own_rank_, staged_size_bytes_, index));
    }
  }

  void collect_pieces(size_t position) const {
    for (uint32_t distance = 0; distance < rank_count_; ++distance) {
      const uint32_t sender = own_rank_ + distance - (own_rank_ + distance < rank_count_ ? 0 : rank_count_);
      const Announcement& announcement = local_.announcements()[sender];
      const MutableByteSpan destination = get_destination(sender);
      const MutableByteSpan piece = clip_span(destination, position, piece_size_bytes_);
      if (announcement.parameter == kDirect) {
        if (position == 0) copy_bytes({find_shared_block(sender), destination.size()}, destination.data());
      } else if (sender == own_rank_) {
        copy_bytes(clip_span(get_source(own_rank_), position, piece.size()), piece.data());
      } else {
        copy_bytes({get_staged_piece(sender, announcement.parameter, is_personalized_ ? own_rank_ : 0),
                    piece.size()},
                   piece.data());
      }
    }
  }

  size_t piece_size_bytes() const { return piece_size_bytes_; }

  /// A rank announces the size of its largest staged block, or this if the others read its input directly.
  static constexpr uint64_t kDirect = UINT64_MAX;

 private:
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

  const std::byte* find_shared_block(uint32_t sender) const {
    const std::byte* input = context_.memory->get_address(local_.announcements()[sender].input_offset);
    if (!is_personalized_) return input;
    return input + (table_size_bytes_ > 0 ? get_table(sender)[own_rank_]
                                          : operation_.get_input_offset(first_rank_ + own_rank_));
  }

  Context& context_;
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
};

}  // namespace

Task exchange_within_node(Context& context, const Operation& operation) {
  LocalGroup& local = context.local;
  LocalExchange exchange(context, operation);
  co_await local.announce_operation(operation, exchange.begin_exchange());
  if (const Status status = exchange.check_block_sizes(); !status.ok())
    co_await context.executor.report_error(status);
  if (exchange.write_common_output()) {
    co_await local.synchronize();
    co_return;
  }
  bool has_direct_access = false;
  size_t staged_size_bytes = 0;
  for (const Announcement& announcement : local.announcements()) {
    if (announcement.parameter == LocalExchange::kDirect) {
      has_direct_access = true;
    } else {
      staged_size_bytes = std::max(staged_size_bytes, announcement.parameter);
    }
  }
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
