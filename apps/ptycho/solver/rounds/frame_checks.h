// Computes some frames of a round a second time, only for a hash that CrossChecks compares.
#pragma once

#include "ptycho/solver/rounds/frame_processor.h"

namespace lockstep::ptycho {

/// The checks rotate through the team's ranks, which compute them between their frames. So they test the
/// cores that compute the image, and need no synchronization of their own.
class FrameChecks {
 public:
  struct Check {
    uint32_t frame_index = 0;
    /// Of the frame's terms and error, and of the object under it.
    std::optional<uint32_t> hash;
  };

  /// Collective over the node.
  static Result<FrameChecks> create(Communicator& communicator, const NodeState& state,
                                    size_t team_rank_count);

  /// The first rank calls it while no rank computes. Consecutive checks are for different ranks.
  void start_round(uint32_t round, std::span<const uint32_t> frame_indices);
  std::span<const Check> get_checks() const { return checks_.first(header_->check_count); }

  /// Returns whether this rank has a check of `round` to compute.
  bool has_next_check(uint32_t round);
  /// `processor` has begun the pass of that round on `view`.
  void compute_next_check(const NodeState& view, FrameProcessor& processor);
  /// The first rank calls it after the round's frames, for the checks of ranks that had too few frames.
  void compute_remaining_checks(const NodeState& view, FrameProcessor& processor);

 private:
  struct Header {
    uint64_t start_count;  ///< Of the calls of start_round.
    uint32_t round;
    size_t first_rank;  ///< The local rank of the first check.
    size_t check_count;
  };

  void compute_check(const NodeState& view, FrameProcessor& processor, Check& check);

  size_t local_rank_ = 0;
  size_t team_rank_count_ = 1;
  uint64_t seen_start_count_ = 0;
  size_t next_index_ = 0;
  std::vector<SumBlock> terms_;  ///< Of the object and then of the probe. Zero between two checks.

  Header* header_ = nullptr;
  std::span<Check> checks_;
  SharedBuffer buffer_;
};

}  // namespace lockstep::ptycho
