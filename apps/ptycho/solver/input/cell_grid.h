// Converts positions to the cells by which frames are divided and ordered.
#pragma once

#include "ptycho/solver/input/frame_division.h"
#include "ptycho/solver/input/node_share.h"

namespace lockstep::ptycho {

class CellGrid {
 public:
  /// All positions lie from `origin` to `origin` + `extent`.
  CellGrid(Position origin, Position extent);

  /// The cells in a pixel's side. It is a power of two, so that whole positions are exact.
  double get_scale() const { return scale_; }
  /// Each coordinate has 15 bits.
  FrameCell get_cell(Position position) const;
  /// Puts `frames` into the order of NodeShare::frames.
  void sort_frames(std::vector<ReceivedFrame>& frames) const;

 private:
  Position origin_;
  double scale_;
};

}  // namespace lockstep::ptycho
