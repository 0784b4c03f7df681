// The part of the object that one node holds.
#pragma once

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

/// The engine sees a PlanarView as an array with twice the rows, so its square tile has half as many pixel
/// rows.
struct ObjectTiling {
  int64_t tile_width = 32;

  int64_t get_tile_height() const { return tile_width / 2; }
  /// Returns the tiles that `area` touches, in units of tiles.
  Rectangle get_touched_tiles(const Rectangle& area) const;
  Rectangle get_tile_pixels(const Rectangle& tiles) const;
};

/// Returns the elements of a planar array that hold the pixels of `area`.
inline Rectangle convert_to_planar(const Rectangle& area) {
  return {2 * area.row, area.column, 2 * area.row_count, area.column_count};
}

inline Rectangle convert_from_planar(const Rectangle& area) {
  return {area.row / 2, area.column, area.row_count / 2, area.column_count};
}

/// Rectangles are in object pixels. A patch is a run of tiles in one row of tiles, clipped to the object.
struct ObjectRegion {
  ObjectTiling tiling;
  Rectangle bounds;                ///< What the node's arrays span.
  size_t stride = 0;               ///< PlanarView::stride of those arrays.
  Rectangle area;                  ///< The tiles around the node's held frames.
  std::vector<Rectangle> patches;  ///< The tiles in `area` that any frame of the scan touches.
  uint32_t maximum_overlap = 0;    ///< The most frames of the scan that touch one tile.
  uint64_t used_tile_count = 0;    ///< The tiles that any frame of the scan touches.
  /// The `area` of each node and the frames on each tile, in the engine's coordinates. Only on the first
  /// rank.
  std::shared_ptr<const SharedRegion> gang_region;

  /// The size of one of the node's complex arrays.
  size_t get_element_count() const { return 2 * bounds.row_count * stride; }

  /// Returns the view of one of the node's complex arrays that starts at the first pixel of `area`.
  template <typename Value>
  PlanarView<Value> get_view(std::span<Value> array, const Rectangle& area) const {
    return {array.data() + 2 * (area.row - bounds.row) * stride + (area.column - bounds.column), stride};
  }

  /// Describes `part` of one of the node's complex arrays to the engine.
  template <typename Value>
  ArrayPatch make_array_patch(std::span<Value> array, const Rectangle& part) const {
    return {convert_to_planar(part), get_view(array, part).data, stride * sizeof(Value)};
  }
};

/// Returns the object pixels of a frame at `position`.
inline Rectangle get_frame_area(Position position, FrameShape shape) {
  return {static_cast<int64_t>(position.row), static_cast<int64_t>(position.column), shape.height,
          shape.width};
}

/// Returns the pixels that a frame with an uncorrected position from `first` to `last` can cover.
Rectangle get_reachable_area(Position first, Position last, const ScanSummary& scan);

/// Collective, unless the `gang_region` is known. In dense mode the bounds are the whole object.
Result<ObjectRegion> plan_object_region(Communicator& communicator, const NodeFrames& frames,
                                        AllreduceMode mode, std::shared_ptr<const SharedRegion> gang_region);

}  // namespace lockstep::ptycho
