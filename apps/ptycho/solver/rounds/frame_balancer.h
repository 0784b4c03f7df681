// Shifts the frames of the borders to the faster nodes during the rounds. See
// journal/decisions/frame-shares.md.
#pragma once

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

struct NodeLoad {
  int64_t frame_count = 0;
  double frame_cost = 1;  ///< The time of one frame, relative to the gang's mean.
};

/// Updates each `frame_cost` with the `microseconds` in which that node has processed `frame_counts` frames.
void update_frame_costs(std::span<const int32_t> microseconds, std::span<const int32_t> frame_counts,
                        std::span<NodeLoad> loads);

/// Moves the splits of `borders` toward equal times on all nodes, and updates each `frame_count`.
void balance_borders(std::span<Border> borders, std::span<NodeLoad> loads);

/// The frames that a node processes. Its state is in a node buffer, which copies share.
class FrameBalancer {
 public:
  /// Collective over the node. Starts with the node's own frames.
  static Result<FrameBalancer> create(Communicator& communicator, const NodeFrames& frames);

  /// Indices in NodeFrames, in an order in which consecutive frames overlap.
  std::span<const uint32_t> get_active_frames() const { return active_frames_.first(*active_count_); }
  std::span<const Border> get_borders() const { return borders_; }

  /// One rank of every node calls it with the same arguments, between the same two passes over the frames.
  /// Each frame is then again active on exactly one node. The arguments are those of update_frame_costs.
  void balance_frames(std::span<const int32_t> microseconds, std::span<const int32_t> frame_counts) const;

 private:
  void select_active_frames() const;

  uint32_t node_index_ = 0;
  std::span<HeldFrame> held_frames_;
  std::span<Border> borders_;
  std::span<NodeLoad> loads_;
  std::span<uint32_t> active_frames_;
  size_t* active_count_ = nullptr;
  SharedBuffer buffer_;
};

}  // namespace lockstep::ptycho
