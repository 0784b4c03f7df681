// The built-in solver's choice of the ranks that hold each frame, for Scan.share_frames.
#include "ptycho/solver/input/frame_holders.h"

#include "arrays.h"

namespace lockstep::ptycho {
namespace {

/// `positions` has a row and a column, neither negative, for each frame. Returns each frame's holders, padded
/// with -1.
Array<int32_t> list_holders(const Array<double>& positions, uint32_t rank_count, uint32_t holder_count,
                            std::pair<double, double> frame_shape) {
  if (holder_count < 1 || holder_count > kMaximumHolderCount)
    throw py::value_error(
        fmt::format("holder_count is {}, expected 1 to {}", holder_count, kMaximumHolderCount));
  const std::span<const double> coordinates(positions.data(), positions.size());
  const double scale = UINT16_MAX / (1 + std::ranges::max(coordinates));
  std::vector<FrameCell> cells;
  for (size_t index = 0; index < coordinates.size(); index += 2)
    cells.push_back({static_cast<uint16_t>(scale * coordinates[index]),
                     static_cast<uint16_t>(scale * coordinates[index + 1])});
  std::vector<uint32_t> read_counts(rank_count);
  read_counts.front() = cells.size();
  const HolderPlan plan = plan_holders(cells, read_counts, std::vector<NodeCapacity>(rank_count),
                                       holder_count, scale * frame_shape.first, scale * frame_shape.second);
  std::vector<int32_t> holders(cells.size() * holder_count, -1);
  for (size_t index = 0; index < cells.size(); ++index)
    std::ranges::copy(plan.groups[plan.group_indices[index]].get_holders(), &holders[index * holder_count]);
  return Array<int32_t>(Shape{cells.size(), holder_count}, holders.data());
}

}  // namespace

void bind_frame_holders(py::module_& module) { module.def("plan_holders", list_holders); }

}  // namespace lockstep::ptycho
