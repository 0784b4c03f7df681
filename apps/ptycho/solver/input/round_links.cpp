#include "ptycho/solver/input/round_links.h"

#include "ptycho/solver/input/frame_placement.h"
#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/rounds/object_region.h"

namespace lockstep::ptycho {

Status open_round_links(Communicator& communicator, const ShareLayout& layout) {
  if (!layout.is_planned() || is_single_host(communicator)) return {};
  const TimelineSpan span(communicator, "open_links");
  NodeFrames frames{.scan = {.frame_shape = layout.frame_shape}};
  Position& extent = frames.scan.position_extent;
  std::vector<Position> own, borrowed;
  for (uint64_t index = 0; index < layout.frames.size(); ++index) {
    const Position position{layout.frames[index].row, layout.frames[index].column};
    extent = {std::max(extent.row, position.row), std::max(extent.column, position.column)};
    if (layout.is_held(index, communicator.node_index()))
      (layout.get_holders(index)[0] == communicator.node_index() ? own : borrowed).push_back(position);
  }
  // summarize_scan names the error if the used frames are as far apart.
  if ((extent.row + layout.frame_shape.height) * (extent.column + layout.frame_shape.width) >
      kMaximumObjectPixelCount)
    return {};
  frames.borrowed_count = borrowed.size();
  own.insert(own.end(), borrowed.begin(), borrowed.end());
  frames.positions = std::span(own).first(own.size() - borrowed.size());
  LOCKSTEP_ASSIGN_OR_RETURN(frames, place_frames(communicator, frames, {}));
  LOCKSTEP_ASSIGN_OR_RETURN(const ObjectRegion region,
                            plan_object_region(communicator, frames, AllreduceMode::kRegion, nullptr));
  return region.gang_region ? SumExchange::create(communicator, *region.gang_region).status() : Status();
}

}  // namespace lockstep::ptycho
