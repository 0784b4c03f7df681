// A node's frames, decoded into its shared memory.
#pragma once

#include <atomic>

#include "lockstep/collectives.h"
#include "lockstep/gang.h"
#include "ptycho/records/output_records.h"
#include "ptycho/records/parameters.h"
#include "ptycho/solver/input/node_share.h"
#include "ptycho/solver/input/scan_summary.h"
#include "ptycho/solver/kernel/frame_kernel.h"

namespace lockstep::ptycho {

/// The compressed form of a node's held frames. A borrowed frame that was not decoded during the scan is
/// decoded at its first use.
struct HeldRecords {
  std::vector<InputRecord> records;  ///< Into `buffer`.
  SharedBuffer buffer;
  std::vector<uint32_t> pixel_order;
  std::span<bool> is_decoded;  ///< For each borrowed frame. In NodeFrames::buffer.
  /// The next own frame to decode, in the same buffer. Null unless NodeShare::defers_decoding.
  std::atomic<size_t>* next_deferred_index = nullptr;
  std::vector<uint32_t> slots;  ///< The index of each frame in NodeFrames::pixels.
  SharedBuffer pixel_buffer;    ///< Holds those pixels, unless NodeFrames::buffer does.
};

/// Each frame has one owner. In a node's arrays, the frames that it borrows from others follow its own.
struct NodeFrames {
  ScanSummary scan;
  KernelKind kernel_kind = KernelKind::kGeneral;  ///< Determines the pixel order.
  std::span<Position> positions;                  ///< In the object, of only the own frames.
  size_t borrowed_count = 0;
  std::shared_ptr<const HeldRecords> held_records;  ///< Null in a trial.
  std::span<uint64_t> frame_indices;                ///< In the scan.
  std::span<uint32_t> item_ids;                     ///< In `groups`.
  std::span<std::byte> pixels;
  SharedBuffer buffer;
  SharedBuffer position_buffer;  ///< Holds the positions after place_frames.
  /// The holders of all frames of the scan. Empty if each node has only its own, without `item_ids`.
  std::span<WorkGroup> groups;
  SharedBuffer group_buffer;
  ExcludedPixels excluded_pixels;           ///< As in NodeShare.
  std::vector<SpeedReport> initial_speeds;  ///< As in NodeShare.

  std::span<Position> get_held_positions() const {
    return {positions.data(), positions.size() + borrowed_count};
  }
  size_t get_frame_size_bytes() const {
    return scan.frame_shape.pixel_count() * get_pixel_size_bytes(scan.pixel_type);
  }
  std::byte* get_pixels(size_t index) const {
    return &pixels[(held_records ? held_records->slots[index] : index) * get_frame_size_bytes()];
  }
  const InputRecord& get_record(size_t index) const { return held_records->records[index]; }
  /// Whether get_pixels is valid.
  bool is_decoded(size_t index) const {
    return index < positions.size() || held_records->is_decoded[index - positions.size()];
  }
  /// Requires that the frame is not decoded, and that no other rank uses it.
  void decode_borrowed_frame(size_t index) const;
  /// The node's ranks divide these frames as they call it. The pixels are valid after their next barrier.
  void decode_deferred_frames() const;
};

/// Collective over the node, and involves no other node. Decodes the own frames of `share`.
Result<NodeFrames> make_node_frames(Communicator& communicator, const ScanSummary& scan,
                                    const NodeShare& share);

/// Writes `frame` to the zeroed `pixels`.
Status decode_frame(const InputRecord& frame, std::span<const uint32_t> pixel_order, PixelType type,
                    std::byte* pixels);

}  // namespace lockstep::ptycho
