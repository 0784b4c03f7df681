#include "ptycho/job/frame_copier.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <atomic>
#include <thread>

#include "ptycho/formats/input_error.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kMaximumThreadCount = 6;
constexpr size_t kBatchPixelCount = size_t{32} << 20;
constexpr size_t kMaximumBatchFrameCount = 1024;

}  // namespace

Status FrameCopier::prepare_frame(Slot& slot, ThreadBuffers& buffers) const {
  LOCKSTEP_ASSIGN_OR_RETURN(StoredFrame stored, parse_stored_frame(to_bytes(slot.record)));
  slot.frame_index = stored.frame_index;
  // A gateway selects a frame's encoding by its load, so only the pixels of two copies are equal.
  LOCKSTEP_ASSIGN_OR_RETURN(stored.frame, decompress_frame(stored.frame, buffers.pixels));
  slot.pixel_hash = XXH3_64bits(stored.frame.bytes.data(), stored.frame.bytes.size());
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, buffers.cropper.expand_frame(stored));
  if (!compresses_frames_) {
    slot.pixels.assign(frame.bytes.begin(), frame.bytes.end());
    slot.frame = {frame.shape, frame.pixel_type, FrameEncoding::kRaw, slot.pixels};
    return {};
  }
  slot.frame = compress_frame_as_bitshuffle_lz4(frame, slot.compressed_pixels);
  const Result<FrameView> restored = decompress_frame(slot.frame, buffers.checked_pixels);
  if (restored.ok() && to_string_view(restored->bytes) == to_string_view(frame.bytes)) return {};
  return make_error(ErrorCode::kInternal, "the compression of frame {} has changed its pixels",
                    slot.frame_index);
}

Status FrameCopier::copy_frame(const Slot& slot, const FrameSink& add_frame) {
  LOCKSTEP_RETURN_IF_ERROR(slot.status);
  if (const auto copy = pixel_hashes_.find(slot.frame_index); copy != pixel_hashes_.end()) {
    if (copy->second == slot.pixel_hash) return {};
    return make_input_error("two different frames have the index {}", slot.frame_index);
  }
  LOCKSTEP_RETURN_IF_ERROR(add_frame(slot.frame_index, slot.frame));
  pixel_hashes_[slot.frame_index] = slot.pixel_hash;
  return {};
}

Status FrameCopier::copy_batch(size_t frame_count, const FrameSink& add_frame) {
  std::atomic<size_t> next_index = 0;
  const auto prepare_frames = [&](ThreadBuffers& buffers) {
    for (size_t index = 0; (index = next_index++) < frame_count;)
      slots_[index].status = prepare_frame(slots_[index], buffers);
  };
  {
    std::vector<std::jthread> threads;
    for (size_t index = 1; index < std::min(frame_count, thread_buffers_.size()); ++index)
      threads.emplace_back(prepare_frames, std::ref(thread_buffers_[index]));
    prepare_frames(thread_buffers_.front());
  }
  size_t pixel_count = 1;
  for (const Slot& slot : std::span(slots_).first(frame_count)) {
    Status status = copy_frame(slot, add_frame);
    if (slot.status.ok()) pixel_count = std::max<size_t>(pixel_count, slot.frame.shape.pixel_count());
    if (status.code() != ErrorCode::kInvalidArgument) {
      LOCKSTEP_RETURN_IF_ERROR(status);
    } else if (omitted_count_++ == 0) {
      first_omission_ = std::move(status);  // One corrupt frame must not keep all others out of the file.
    }
  }
  if (pixel_count > 1)
    slots_.resize(std::clamp<size_t>(kBatchPixelCount / pixel_count, 1, kMaximumBatchFrameCount));
  return {};
}

Status FrameCopier::copy_frames(RecordReader& reader, const FrameSink& add_frame) {
  thread_buffers_.resize(std::min(count_usable_cores(), kMaximumThreadCount));
  size_t frame_count = 0;
  LOCKSTEP_RETURN_IF_ERROR(reader.visit_records([&](ByteSpan record) {
    slots_[frame_count++].record = to_string_view(record);
    return frame_count < slots_.size() ? Status() : copy_batch(std::exchange(frame_count, 0), add_frame);
  }));
  return copy_batch(frame_count, add_frame);
}

}  // namespace lockstep::ptycho
