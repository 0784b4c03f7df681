#include "ptycho/solver/input/frame_accumulator.h"

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

FrameAccumulator::FrameAccumulator(FrameShape shape, PixelSums& sums, MutableByteSpan pixels)
    : sums_(sums),
      pixels_(pixels),
      pixel_order_(make_frame_kernel(select_fastest_kernel(shape), shape, 1)->make_pixel_order()),
      thread_([this](const std::stop_token& stop_token) { process_frames(stop_token); }) {}

void FrameAccumulator::add_frame(const InputRecord& frame) {
  const std::scoped_lock lock(mutex_);
  pending_frames_.push_back(frame);
  frame_added_.notify_one();
}

Result<FrameAccumulator::Progress> FrameAccumulator::stop() {
  thread_.request_stop();
  thread_.join();
  LOCKSTEP_RETURN_IF_ERROR(status_);
  return progress_;
}

void FrameAccumulator::process_frames(const std::stop_token& stop_token) {
  while (status_.ok()) {
    std::unique_lock lock(mutex_);
    frame_added_.wait(lock, stop_token, [this] { return !pending_frames_.empty(); });
    if (stop_token.stop_requested()) return;
    const InputRecord frame = pending_frames_.front();
    pending_frames_.pop_front();
    lock.unlock();
    status_ = process_frame(frame);
  }
}

Status FrameAccumulator::process_frame(const InputRecord& frame) {
  LOCKSTEP_RETURN_IF_ERROR(sums_.add_frame(frame));
  const size_t slot = progress_.frame_count++;
  const bool has_counts = frame.kind == InputRecordKind::kCountFrame;
  std::optional<PixelType>& type = progress_.pixel_type;
  if (slot == 0 && !pixels_.empty()) type = has_counts ? PixelType::kUint16 : PixelType::kFloat32;
  if (type == PixelType::kUint16 && !has_counts) type.reset();
  if (!type) return {};
  return decode_frame(frame, pixel_order_, *type,
                      &pixels_[slot * pixel_order_.size() * get_pixel_size_bytes(*type)]);
}

}  // namespace lockstep::ptycho
