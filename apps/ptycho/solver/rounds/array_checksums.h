// Checks the sums over the object: modulo 2^32, the terms that all nodes send equal the results that they
// store.
#pragma once

#include <map>

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// Runs on a node's first rank. It omits the tiles of a region sum that no other node has.
class ArrayChecksums {
 public:
  /// `state` must outlive this object.
  explicit ArrayChecksums(const NodeState& state);

  /// Adds the tiles of `terms` that the frames touch. The others may already have their results.
  void add_terms(uint32_t round, std::span<const int32_t> terms, std::span<const uint32_t> frame_indices);
  /// Over all nodes, `patches` have each tile once.
  void subtract_results(uint32_t round, std::span<const int32_t> sums, std::span<const Rectangle> patches);
  /// Returns this node's part of a sum that must be 0, for the complete sums of the rounds before
  /// `end_round`.
  uint32_t take_checksum(uint32_t end_round);

 private:
  /// Returns how many of `areas`, which are in pixels, touch each tile of `grid_`.
  std::vector<int32_t> count_areas(std::span<const Rectangle> areas) const;
  /// Of the checked tiles that `areas` touch.
  uint32_t compute_area_checksum(std::span<const int32_t> array, std::span<const Rectangle> areas) const;

  const NodeState* state_;
  Rectangle grid_;  ///< The node's tiles, and one more row and column.
  std::vector<int32_t> node_counts_;
  std::map<uint32_t, uint32_t> checksums_;  ///< By round.
};

}  // namespace lockstep::ptycho
