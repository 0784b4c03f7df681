// The refined positions in a checkpoint (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// An array in which each group of frames has some rows, which one of its holders writes. No node needs the
/// corrections of all frames, neither to save them nor to restore them on another placement.
class CheckpointCorrections {
 public:
  /// The rows of one node's own frames. The checkpoint's shared state lists all of them.
  struct Writer {
    Rectangle area;  ///< As in SharedRegion::node_areas.
    Rectangle rows;
  };

  /// `state` has refined positions, and must outlive this object. Runs on a node's first rank.
  CheckpointCorrections(const Communicator& communicator, const NodeState& state);

  std::span<const Writer> get_writers() const { return writers_; }
  /// Copies the state's `corrections` as both the current and the next ones, for each group of which this
  /// node is the first holder that works.
  void copy_corrections(std::span<const NodeRole> roles);
  void copy_next_corrections();
  /// Has the patches of the latest copy_corrections, unless it has returned them before.
  RegionArray take_array();

  /// Restores both arrays for the node's held frames from array `array_index`.
  static Status restore_corrections(Gang& gang, size_t array_index, std::span<const Writer> writers,
                                    const NodeState& state);

 private:
  /// Corrections are short multiples of a power of two, so floats are exact.
  struct Entry {
    uint64_t frame_number = 0;  ///< NodeFrames::frame_indices plus 1, or 0 for padding.
    std::array<float, 2> correction{};
    std::array<float, 2> next_correction{};
  };

  struct HeldGroup {
    const WorkGroup* group = nullptr;
    Rectangle rows;
    std::vector<uint32_t> frame_indices;
    std::vector<Entry> entries;
    bool is_copied = false;
  };

  static ArrayPatch make_patch(const Rectangle& rows, std::vector<Entry>& entries);

  const NodeState* state_;
  uint32_t node_index_;
  int64_t tile_side_ = 0;
  std::vector<Writer> writers_;
  std::vector<HeldGroup> groups_;
};

}  // namespace lockstep::ptycho
