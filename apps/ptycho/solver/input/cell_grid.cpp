#include "ptycho/solver/input/cell_grid.h"

#include <algorithm>
#include <cmath>

#include "ptycho/records/tile_grid.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kCellsPerSide = uint32_t{1} << 15;
constexpr double kMaximumCellsPerPixel = 16;

}  // namespace

CellGrid::CellGrid(Position origin, Position extent)
    : origin_(origin),
      scale_(std::min(std::ldexp(1.0, std::ilogb(kCellsPerSide / (std::max(extent.row, extent.column) + 1))),
                      kMaximumCellsPerPixel)) {}

FrameCell CellGrid::get_cell(Position position) const {
  return {static_cast<uint16_t>((position.row - origin_.row) * scale_),
          static_cast<uint16_t>((position.column - origin_.column) * scale_)};
}

void CellGrid::sort_frames(std::vector<ReceivedFrame>& frames) const {
  using KeyedFrame = std::pair<std::tuple<bool, uint64_t, uint64_t>, ReceivedFrame>;
  std::vector<KeyedFrame> keyed_frames;
  for (const ReceivedFrame& frame : frames) {
    const FrameCell cell = get_cell(frame.view.position);
    keyed_frames.emplace_back(
        std::tuple(!frame.is_own, get_hilbert_index(kCellsPerSide, cell.row, cell.column),
                   frame.view.frame_index),
        frame);
  }
  std::ranges::sort(keyed_frames, {}, &KeyedFrame::first);
  std::ranges::transform(keyed_frames, frames.begin(), &KeyedFrame::second);
}

}  // namespace lockstep::ptycho
