#include "ptycho/solver/input/node_frames.h"

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// Makes the excluded pixels of a decoded frame invalid.
void exclude_pixels(const NodeFrames& frames, const HeldRecords& held, size_t index) {
  const auto invalidate_pixel = [&, pixels = frames.get_pixels(index)](uint64_t pixel_index) {
    if (frames.scan.pixel_type == PixelType::kUint16) {
      reinterpret_cast<uint16_t*>(pixels)[held.pixel_order[pixel_index]] = kInvalidCount;
    } else {
      reinterpret_cast<float*>(pixels)[held.pixel_order[pixel_index]] = kInvalidIntensity;
    }
  };
  std::ranges::for_each(frames.excluded_pixels.defective_indices, invalidate_pixel);
  std::ranges::for_each(
      std::ranges::equal_range(frames.excluded_pixels.outliers, held.records[index].frame_index, {},
                               &OutlierPixel::frame_index),
      invalidate_pixel, &OutlierPixel::pixel_index);
}

/// The frame's first owner has decoded the same record.
void decode_valid_record(const NodeFrames& frames, size_t index) {
  const HeldRecords& held = *frames.held_records;
  LOCKSTEP_CHECK(
      decode_frame(held.records[index], held.pixel_order, frames.scan.pixel_type, frames.get_pixels(index))
          .ok());
  exclude_pixels(frames, held, index);
}

}  // namespace

Status decode_frame(const InputRecord& frame, std::span<const uint32_t> pixel_order, PixelType type,
                    std::byte* pixels) {
  const size_t count = pixel_order.size();
  return (type == PixelType::kUint16
              ? decode_frame_pixels(frame, pixel_order, {reinterpret_cast<uint16_t*>(pixels), count})
              : decode_frame_pixels(frame, pixel_order, {reinterpret_cast<float*>(pixels), count}))
      .status();
}

void NodeFrames::decode_borrowed_frame(size_t index) const {
  held_records->is_decoded[index - positions.size()] = true;
  decode_valid_record(*this, index);
}

void NodeFrames::decode_deferred_frames() const {
  if (!held_records->next_deferred_index) return;
  for (size_t index = 0; (index = held_records->next_deferred_index->fetch_add(1)) < positions.size();)
    decode_valid_record(*this, index);
}

Result<NodeFrames> make_node_frames(Communicator& communicator, const ScanSummary& scan,
                                    const NodeShare& share) {
  const TimelineSpan span(communicator, "decode_frames");
  NodeFrames frames{.scan = scan,
                    .kernel_kind = select_fastest_kernel(scan.frame_shape),
                    .excluded_pixels = share.excluded_pixels,
                    .initial_speeds = share.initial_speeds};
  frames.borrowed_count = std::ranges::count(share.frames, false, &ReceivedFrame::is_own);
  frames.groups = share.groups;
  frames.group_buffer = share.group_buffer;
  const size_t held_count = share.frames.size();
  const bool keeps_slots = share.decoded.pixel_type == scan.pixel_type;
  HeldRecords held{.buffer = share.buffer};
  held.pixel_order = make_frame_kernel(frames.kernel_kind, scan.frame_shape, 1)->make_pixel_order();
  for (const ReceivedFrame& frame : share.frames) {
    held.records.push_back(frame.view);
    held.slots.push_back(keeps_slots ? frame.slot : held.slots.size());
  }

  NodeArrayAllocator allocator;
  allocator.add_array(frames.positions, held_count);
  allocator.add_array(frames.frame_indices, held_count);
  allocator.add_array(frames.item_ids, held_count);
  allocator.add_array(held.is_decoded, frames.borrowed_count);
  if (share.defers_decoding) allocator.add_value(held.next_deferred_index);
  allocator.add_array(frames.pixels, keeps_slots ? 0 : held_count * frames.get_frame_size_bytes());
  LOCKSTEP_ASSIGN_OR_RETURN(frames.buffer, allocator.allocate_arrays(communicator));
  if (keeps_slots) frames.pixels = (held.pixel_buffer = share.decoded.buffer).bytes();
  frames.positions = frames.positions.first(held_count - frames.borrowed_count);
  frames.held_records = std::make_shared<HeldRecords>(std::move(held));

  for (size_t index = communicator.local_rank(); index < held_count;
       index += communicator.local_rank_count()) {
    const auto& [item_id, is_own, frame, slot] = share.frames[index];
    if (is_own && !keeps_slots && !share.defers_decoding) {
      LOCKSTEP_RETURN_IF_ERROR(
          decode_frame(frame, frames.held_records->pixel_order, scan.pixel_type, frames.get_pixels(index)));
    }
    if (!is_own && keeps_slots && slot < share.decoded.first_pending_slot)
      frames.held_records->is_decoded[index - frames.positions.size()] = true;
    if (frames.is_decoded(index) && !share.defers_decoding)
      exclude_pixels(frames, *frames.held_records, index);
    frames.get_held_positions()[index] = {frame.position.row - scan.origin.row,
                                          frame.position.column - scan.origin.column};
    frames.frame_indices[index] = frame.frame_index;
    frames.item_ids[index] = item_id;
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return frames;
}

}  // namespace lockstep::ptycho
