// The work on a node's own frames that needs nothing of the other frames.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "ptycho/formats/pixel_type.h"
#include "ptycho/solver/screening/typical_frame.h"

namespace lockstep::ptycho {

/// Adds frames to the sums of the typical frame and decodes them, in a thread of its own.
class FrameAccumulator {
 public:
  struct Progress {
    size_t frame_count = 0;  ///< This many of the first frames are in the sums.
    /// Set if all those frames are decoded to this type, each in the slot of its order.
    std::optional<PixelType> pixel_type;
  };

  /// `pixels` is zeroed, and either empty or large enough for all frames as floats. Both arguments must
  /// outlive the accumulator.
  FrameAccumulator(FrameShape shape, PixelSums& sums, MutableByteSpan pixels);

  /// The bytes of `frame` must stay valid until `stop` returns.
  void add_frame(const InputRecord& frame);
  /// Waits only for the frame in progress.
  Result<Progress> stop();

 private:
  void process_frames(const std::stop_token& stop_token);
  Status process_frame(const InputRecord& frame);

  PixelSums& sums_;
  MutableByteSpan pixels_;
  std::vector<uint32_t> pixel_order_;
  Progress progress_;
  Status status_;

  std::mutex mutex_;
  std::condition_variable_any frame_added_;
  std::deque<InputRecord> pending_frames_;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
