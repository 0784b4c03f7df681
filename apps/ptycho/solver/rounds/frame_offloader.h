// Lets a node that is late in a round pass border frames to its earlier neighbours. A FrameBalancer follows
// lasting differences in speed; this follows the delays of single rounds. See
// journal/decisions/frame-offloading.md.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "ptycho/solver/rounds/frame_balancer.h"

namespace lockstep::ptycho {

/// In each pass over the frames, the two nodes of a border send each other one message, which lists the
/// frames that the receiver must process instead of the sender. A node's lag is the time for which its
/// neighbour's message has been there when it sends its own. The node's first rank does the communication.
class FrameOffloader {
 public:
  /// Collective over the node. The arguments must outlive the result.
  static Result<FrameOffloader> create(Communicator& communicator, const NodeFrames& frames,
                                       const FrameBalancer& balancer);

  /// Every rank that processes frames calls it before each pass.
  void begin_pass() { ++pass_number_; }
  /// Returns true for an active frame unless a rank has claimed or offloaded it in this pass.
  bool claim_frame(uint32_t frame_index) const;
  /// The frames that neighbours have offloaded to this node. Other ranks first synchronize with
  /// receive_frames.
  std::span<const uint32_t> get_received_frames() const {
    return received_frames_.first(received_counts_[pass_number_ % 2]);
  }

  // Only the first rank calls the following methods. All nodes offload in the same passes.

  /// Notes the arrival of messages.
  void poll_messages();
  /// Offloads unclaimed frames and returns their count. One frame delays this node by `frame_duration`.
  size_t offload_frames(Duration frame_duration);
  /// Follows offload_frames, and waits for the messages of this pass.
  Status receive_frames();
  /// Follows the last pass, and completes the receives that were started for a next one.
  Status finish_passes();

 private:
  struct Message {
    std::vector<std::byte> is_offloaded;  ///< For each frame of the border.
    Request request;
    std::optional<TimePoint> arrival_time;
  };

  struct Neighbour {
    uint32_t border_index = 0;
    uint32_t rank = 0;
    std::vector<uint32_t> frame_indices;  ///< By BorderSlot::offset.
    Message outgoing;
    std::array<Message, 2> incoming;  ///< A neighbour can be one pass ahead.
  };

  void start_receives(size_t slot);
  void start_send(Neighbour& neighbour);
  /// Returns the number of frames that it could claim.
  size_t select_frames(Neighbour& neighbour, size_t maximum_count) const;

  Communicator* communicator_ = nullptr;
  const FrameBalancer* balancer_ = nullptr;
  uint32_t pass_number_ = 0;
  std::span<uint32_t> claimed_pass_numbers_;  ///< Of each held frame.
  std::span<uint32_t> received_frames_;
  /// By the parity of `pass_number_`, because the first rank can be one pass ahead of another.
  std::span<size_t> received_counts_;
  SharedBuffer buffer_;

  std::vector<Neighbour> neighbours_;
  size_t border_frame_count_ = 0;  ///< Of all `neighbours_`.
  size_t slot_ = 0;                ///< Of this pass's incoming messages.
  bool has_started_ = false;
};

}  // namespace lockstep::ptycho
