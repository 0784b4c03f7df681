#include "ptycho/pipeline/stall_detection.h"

#include <algorithm>
#include <set>

namespace lockstep::ptycho {
namespace {

/// Ascending, without repetitions.
using FrameIndices = std::vector<uint64_t>;

/// Returns whether one of `peers` may have had two messages since the last one of `tail`. The copies of a
/// repeated frame have equal ordinals, so the previous turn decides their order.
bool is_overdue(const ConnectionTail& tail, std::span<const ConnectionTail> peers) {
  return !tail.is_empty && std::ranges::any_of(peers, [&](const ConnectionTail& peer) {
    return peer.ordinals[1] > 0 &&
           std::pair(tail.ordinals[0], tail.ordinals[1]) <= std::pair(peer.ordinals[1], peer.ordinals[2]);
  });
}

/// In a series with fewer messages than connections, the order of the turns is unknown.
bool is_any_overdue(std::span<const ConnectionTail> tails) {
  return std::ranges::any_of(
      tails, [&](const ConnectionTail& tail) { return tail == ConnectionTail() || is_overdue(tail, tails); });
}

class ReceivedFrames {
 public:
  ReceivedFrames(const ScanDescription& description, size_t socket_count)
      : socket_indices_(socket_count),
        end_index_(description.get_frame_count() > 0 ? description.get_frame_count() : UINT64_MAX) {
    for (const auto& [socket_index, indices] : description.received_frame_indices) {
      const std::set<uint64_t> sorted_indices(indices.begin(), indices.end());
      if (socket_index < socket_count)
        socket_indices_[socket_index].assign(sorted_indices.begin(), sorted_indices.end());
    }
    index_stride_ = are_sockets_interleaved() ? socket_count : 1;
  }

  /// Returns the first missing frame from `first_index` on that the socket may have sent.
  std::optional<uint64_t> find_missing_frame(uint32_t socket_index, uint64_t first_index) const {
    for (uint64_t index = first_index; index < end_index_; ++index) {
      if (index_stride_ > 1 && index % index_stride_ != socket_indices_[socket_index][0] % index_stride_)
        continue;
      const auto has_index = [&](const FrameIndices& all) { return std::ranges::binary_search(all, index); };
      if (std::ranges::none_of(socket_indices_, has_index)) return index;
    }
    return std::nullopt;
  }

  size_t count_frames(uint32_t socket_index, uint64_t first_index, uint64_t end_index) const {
    const FrameIndices& indices = socket_indices_[socket_index];
    return std::ranges::lower_bound(indices, end_index) - std::ranges::lower_bound(indices, first_index);
  }

 private:
  /// Returns whether each of the n sockets has sent only its own residue of the indices modulo n.
  bool are_sockets_interleaved() const {
    const size_t socket_count = socket_indices_.size();
    std::set<uint64_t> residues;
    for (const FrameIndices& indices : socket_indices_) {
      if (indices.empty() || !residues.insert(indices[0] % socket_count).second) return false;
      const auto has_residue = [&](uint64_t index) { return (index - indices[0]) % socket_count == 0; };
      if (!std::ranges::all_of(indices, has_residue)) return false;
    }
    return true;
  }

  std::vector<FrameIndices> socket_indices_;
  uint64_t end_index_;
  uint64_t index_stride_ = 1;
};

}  // namespace

void ConnectionTail::add_message(uint64_t ordinal) {
  is_empty = false;
  for (uint64_t& entry : ordinals) {
    if (ordinal > entry) std::swap(ordinal, entry);
  }
}

bool has_overdue_connection(const SocketTails& tails) { return std::ranges::any_of(tails, is_any_overdue); }

std::optional<SuspectedStall> find_suspected_stall(const SocketTails& tails,
                                                   const ScanDescription& description) {
  const ReceivedFrames frames(description, tails.size());
  std::optional<SuspectedStall> stall;
  for (uint32_t socket_index = 0; socket_index < tails.size(); ++socket_index) {
    const std::span<const ConnectionTail> peers = tails[socket_index];
    if (!is_any_overdue(peers)) continue;
    // A skipped connection advances the turns of the others, so each of them is a suspect.
    for (const ConnectionTail& tail : peers) {
      const uint64_t next_index =
          std::max(tail.ordinals[0], ConnectionTail::kStartOrdinal) + 1 - ConnectionTail::kFirstFrameOrdinal;
      if (tail.is_empty || tail.ordinals[0] == ConnectionTail::kEndOrdinal) continue;
      const std::optional<uint64_t> missing_index = frames.find_missing_frame(socket_index, next_index);
      if (!missing_index) continue;
      const bool was_due = frames.count_frames(socket_index, next_index, *missing_index) < peers.size();
      stall = {socket_index, *missing_index, was_due && is_overdue(tail, peers)};
      if (stall->is_probable) return stall;
    }
  }
  return stall;
}

}  // namespace lockstep::ptycho
