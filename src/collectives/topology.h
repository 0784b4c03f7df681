// The placement of a gang's ranks, and the division of buffers between them.
#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "lockstep/types.h"

namespace lockstep::collectives {

inline constexpr size_t kCacheLineSizeBytes = 64;
inline constexpr size_t kKibibyte = 1024;
inline constexpr size_t kMebibyte = 1024 * kKibibyte;

struct Topology {
  Topology(uint32_t own_rank, std::vector<uint32_t> rank_counts, uint32_t host_rank_count)
      : node_rank_counts(std::move(rank_counts)), rank(own_rank) {
    for (const uint32_t count : node_rank_counts) first_ranks.push_back(first_ranks.back() + count);
    rank_count = first_ranks.back();
    node_count = static_cast<uint32_t>(node_rank_counts.size());
    node_index = find_node(rank);
    local_rank = rank - first_ranks[node_index];
    local_rank_count = node_rank_counts[node_index];
    is_single_host = host_rank_count == rank_count;
  }

  uint32_t find_node(uint32_t any_rank) const {
    return static_cast<uint32_t>(std::ranges::upper_bound(first_ranks, any_rank) - first_ranks.begin() - 1);
  }
  /// All ranks must agree on this, so it assumes 32 cores instead of reading the rank's affinity.
  bool is_oversubscribed() const { return is_single_host && rank_count > 32; }
  uint32_t get_first_local_rank() const { return rank - local_rank; }
  uint32_t get_gang_rank(uint32_t any_rank) const {
    return gang_ranks.empty() ? any_rank : gang_ranks[any_rank];
  }
  bool is_local(uint32_t any_rank) const { return any_rank - get_first_local_rank() < local_rank_count; }

  std::vector<uint32_t> node_rank_counts;
  std::vector<uint32_t> first_ranks{0};  ///< Of each node, followed by `rank_count`.
  std::vector<uint32_t> gang_ranks;      ///< For each rank of a sub-communicator. Empty for the gang.
  uint32_t rank;
  uint32_t rank_count;
  uint32_t node_index;
  uint32_t node_count;
  uint32_t local_rank;
  uint32_t local_rank_count;
  /// Whether all nodes share one host's cores, so that total work matters more than the busiest link.
  bool is_single_host;
};

constexpr size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

constexpr size_t round_up(size_t value, size_t unit) { return divide_rounding_up(value, unit) * unit; }

/// Returns the bytes of `bytes` in [`offset`, `offset` + `size_bytes`), which may be none.
template <typename Byte>
std::span<Byte> clip_span(std::span<Byte> bytes, size_t offset, size_t size_bytes) {
  offset = std::min(offset, bytes.size());
  return bytes.subspan(offset, std::min(size_bytes, bytes.size() - offset));
}

/// Returns where slice `index` of `slice_count` begins. Slices are nearly equal, and begin on cache lines.
constexpr size_t get_slice_offset(size_t size_bytes, size_t index, size_t slice_count) {
  const size_t line_count = divide_rounding_up(size_bytes, kCacheLineSizeBytes);
  return std::min(size_bytes, line_count * index / slice_count * kCacheLineSizeBytes);
}

template <typename Byte>
std::span<Byte> get_slice(std::span<Byte> bytes, size_t index, size_t slice_count) {
  const size_t offset = get_slice_offset(bytes.size(), index, slice_count);
  return bytes.subspan(offset, get_slice_offset(bytes.size(), index + 1, slice_count) - offset);
}

/// Copies `source` unless it is empty or already at `destination`.
inline void copy_bytes(ByteSpan source, std::byte* destination) {
  if (!source.empty() && source.data() != destination) std::memcpy(destination, source.data(), source.size());
}

}  // namespace lockstep::collectives
