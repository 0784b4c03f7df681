// The refined positions in a checkpoint (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// An array in which each node has some rows, with the corrections of its own frames. No node needs those of
/// all frames, neither to save them nor to restore them on another placement.
class CheckpointCorrections {
 public:
  /// Which rows a node has stored. The checkpoint's shared state lists all of them.
  struct Writer {
    Rectangle area;  ///< As in SharedRegion::node_areas.
    Rectangle rows;
  };

  /// `state` has refined positions, and must outlive this object.
  CheckpointCorrections(const Communicator& communicator, const NodeState& state);

  /// Only valid on a node's first rank.
  std::span<const Writer> get_writers() const { return writers_; }
  /// Has a patch only on a node's first rank.
  RegionArray describe_array();
  /// Stores the state's `corrections` as both the current and the next ones.
  void copy_corrections();
  void copy_next_corrections();

  /// Restores both arrays for the node's held frames from array `array_index`.
  static Status restore_corrections(Gang& gang, size_t array_index, std::span<const Writer> writers,
                                    const NodeState& state);

 private:
  /// Corrections are short multiples of a power of two, so floats are exact.
  struct Entry {
    uint64_t record_number = 0;  ///< NodeFrames::record_indices plus 1, or 0 for padding.
    std::array<float, 2> correction{};
    std::array<float, 2> next_correction{};
  };

  static ArrayPatch make_patch(const Rectangle& rows, std::vector<Entry>& entries);

  const NodeState* state_;
  std::vector<Writer> writers_;
  std::optional<Rectangle> own_rows_;
  std::vector<Entry> entries_;
};

}  // namespace lockstep::ptycho
