// The object and its prior between two windows. Each tile has a home node, whatever the windows' layouts.
#pragma once

#include <array>
#include <map>

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// Square tiles of the whole scan's object, in row-major order.
class CanvasTiling {
 public:
  static constexpr int64_t kTileSide = 64;

  explicit CanvasTiling(FrameShape object_shape)
      : bounds_{0, 0, object_shape.height, object_shape.width},
        tiles_per_row_((bounds_.column_count + kTileSide - 1) / kTileSide) {}

  FrameShape get_object_shape() const {
    return {static_cast<uint32_t>(bounds_.row_count), static_cast<uint32_t>(bounds_.column_count)};
  }
  size_t get_tile_count() const { return (bounds_.row_count + kTileSide - 1) / kTileSide * tiles_per_row_; }
  /// Clipped to the object.
  Rectangle get_tile_area(uint32_t tile_index) const {
    return bounds_.intersect({tile_index / tiles_per_row_ * kTileSide,
                              tile_index % tiles_per_row_ * kTileSide, kTileSide, kTileSide});
  }
  /// Returns the tiles that `area` touches.
  std::vector<uint32_t> list_tiles(const Rectangle& area) const;

 private:
  Rectangle bounds_;
  int64_t tiles_per_row_;
};

/// One node's sums over the frames that leave the window.
struct RetiredTerms {
  std::vector<int32_t> gradient;  ///< In the layout of NodeState::object.
  std::vector<int32_t> weights;   ///< In that of its step sizes.
  Rectangle area;                 ///< Outside it they are 0.
  float gradient_scale = 0;       ///< Equal on all nodes, like `weight_scale`.
  float weight_scale = 0;
};

/// Only each node's first rank has one. `nodes` is the communicator of those ranks, over which the methods
/// are collective unless they are const. A window's `offset` is the position of its object in the scan's.
class ObjectCanvas {
 public:
  /// `end_frame_indices` has for each tile the index after the last frame that can reach it, or 0.
  ObjectCanvas(Communicator& nodes, CanvasTiling tiling, std::vector<uint32_t> end_frame_indices)
      : nodes_(&nodes), tiling_(tiling), end_frame_indices_(std::move(end_frame_indices)) {}

  /// Copies the object and its prior to `state`, which must have their initial values.
  Status load_window(const NodeState& state, const Rectangle& offset);
  /// Takes the object within `patches` from `state`, and adds `terms` to the prior. The window began at
  /// `first_frame_index`.
  Status store_window(const NodeState& state, const Rectangle& offset, std::span<const Rectangle> patches,
                      const RetiredTerms& terms, uint64_t first_frame_index);
  /// Moves this node's tiles that no frame from `frame_index` on can reach to the output. Not collective.
  Status write_final_tiles(Gang& gang, uint64_t frame_index);

  /// Returns the tiles of all nodes, in the order of a checkpoint.
  Result<std::vector<uint32_t>> gather_tile_indices();
  /// Describes a checkpoint's array of `tile_count` tiles, without patches.
  static RegionArray describe_array(uint64_t tile_count);
  /// Returns this node's patches of that array, and creates its missing tiles. Not collective.
  std::vector<ArrayPatch> describe_patches(std::span<const uint32_t> tile_indices);

 private:
  struct Pixel {
    Complex value = kInitialObjectValue;
    Complex prior_offset;
    float prior_weight = 0;
  };
  using Tile = std::array<Pixel, CanvasTiling::kTileSide * CanvasTiling::kTileSide>;

  uint32_t get_home_node(uint32_t tile_index) const;
  Status apply_updates(std::span<const std::string> messages, const RetiredTerms& terms);

  Communicator* nodes_;
  CanvasTiling tiling_;
  std::vector<uint32_t> end_frame_indices_;
  std::map<uint32_t, Tile> tiles_;  ///< Those of this home that a window has changed, until they are final.
};

}  // namespace lockstep::ptycho
