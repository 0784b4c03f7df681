// Assigns the input to nodes and loads each node's frames into its shared memory.
#pragma once

#include "lockstep/collectives.h"
#include "lockstep/gang.h"
#include "ptycho/solver/frame_store.h"
#include "ptycho/solver/kernel/frame_kernel.h"
#include "ptycho/solver/records/output_records.h"
#include "ptycho/solver/records/parameters.h"

namespace lockstep::ptycho {

/// With more frames, a 32-bit sum would leave too few bits for each frame's term.
inline constexpr uint64_t kMaximumUsedFrameCount = uint64_t{1} << 22;

/// The limit of PositionMode::kRefined in each dimension. The object has a margin of this width.
inline constexpr double kMaximumCorrectionPixels = 4;

/// Equal on all ranks.
struct ScanSummary {
  FrameShape frame_shape;
  FrameShape object_shape;   ///< Set by place_frames, like `margin`.
  Position origin;           ///< The input position of the object's first pixel.
  Position position_extent;  ///< The greatest minus the least input position.
  uint64_t frame_count = 0;  ///< The used frames.
  double margin = 0;         ///< The pixels by which a frame may move.
  uint64_t rejection_count = 0;
  uint64_t duplicate_count = 0;
  double mean_frame_intensity = 0;
  PixelType pixel_type = PixelType::kUint16;
};

struct NodeFrames {
  ScanSummary scan;
  KernelKind kernel_kind = KernelKind::kGeneral;  ///< Determines the pixel order.
  std::span<Position> positions;                  ///< In the object, of each of this node's frames.
  std::span<uint64_t> record_indices;             ///< OwnedInputRecord::record_index of each frame.
  std::span<std::byte> pixels;
  SharedBuffer buffer;
  SharedBuffer position_buffer;  ///< Holds `positions` after place_frames.
  FrameStore store;              ///< The same frames, compressed.
  FrameList rank_frames;         ///< The frames that this rank decoded, and the other records that it read.
  size_t first_rank_frame = 0;   ///< The index in `positions` of the first used frame of `rank_frames`.

  size_t get_frame_size_bytes() const {
    return scan.frame_shape.pixel_count() * get_pixel_size_bytes(scan.pixel_type);
  }
  std::byte* get_pixels(size_t index) const { return &pixels[index * get_frame_size_bytes()]; }
};

/// Collective. Gives each node a compact share of the frames of input 0, in proportion to its speed.
/// Returns kInvalidArgument if there is no frame, if frames differ in shape, or if the scan exceeds a limit.
Result<NodeFrames> load_node_frames(Gang& gang);

/// Collective. Divides a result of load_node_frames again, in proportion to each node's `node_speed`.
Status rebalance_node_frames(Communicator& communicator, float node_speed, NodeFrames& frames);

}  // namespace lockstep::ptycho
