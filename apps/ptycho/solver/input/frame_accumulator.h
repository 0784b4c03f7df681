// The work on a node's frames that needs nothing of the other frames.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "ptycho/formats/pixel_type.h"
#include "ptycho/solver/screening/typical_frame.h"

namespace lockstep::ptycho {

/// Sums, digests and decodes frames in threads of its own. They sleep while it has no backlog.
class FrameAccumulator {
 public:
  /// `pixels` is zeroed, and either empty or large enough for all frames as floats.
  FrameAccumulator(FrameShape shape, MutableByteSpan pixels, size_t thread_count);

  /// Each frame takes the next slot of `pixels`. Its bytes must stay valid until `finish` returns.
  void add_own_frame(const InputRecord& frame) { add_frame(frame, own_); }
  /// The frame is only decoded, and only while no own frame waits.
  void add_borrowed_frame(const InputRecord& frame) { add_frame(frame, borrowed_); }
  /// Waits for the own frames. Adds them to `sums`, and gives their digests to `frames`, which lists them in
  /// the same order.
  Status finish(std::span<OwnedInputRecord> frames, PixelSums& sums);

  // These follow `finish`.

  /// Unset if there is no frame or no slot, or if frames of both types have been added.
  std::optional<PixelType> get_pixel_type() const { return pixel_type_; }
  /// The borrowed frames from this slot on are not decoded.
  size_t get_first_pending_slot() const;

 private:
  struct Item {
    InputRecord frame;
    size_t slot = 0;
    std::optional<PixelType> pixel_type;
    Result<FrameDigest> digest = FrameDigest();
  };
  struct Queue {
    std::deque<Item> items;
    size_t started_count = 0;

    size_t get_backlog() const { return items.size() - started_count; }
  };

  void add_frame(const InputRecord& frame, Queue& queue);
  void process_items(const std::stop_token& stop_token);
  /// `sums` is null for a borrowed frame.
  Result<FrameDigest> process_item(const Item& item, std::vector<NonzeroPixel>& pixels,
                                   PixelSums* sums) const;

  const FrameShape shape_;
  const MutableByteSpan pixels_;
  const size_t thread_count_;
  const std::vector<uint32_t> pixel_order_;
  std::optional<PixelType> pixel_type_;

  std::mutex mutex_;
  std::condition_variable_any item_added_;
  std::condition_variable item_finished_;
  Queue own_;
  Queue borrowed_;
  size_t running_count_ = 0;
  bool is_finishing_ = false;
  std::deque<PixelSums> thread_sums_;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::ptycho
