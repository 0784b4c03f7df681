#include "ptycho/solver/input/late_positions.h"

#include <cmath>

#include "ptycho/solver/reduce_fields.h"

namespace lockstep::ptycho {
namespace {

/// Collective. The other nodes' values are zero, so each sum is a broadcast.
Result<SharedBuffer> broadcast_positions(Gang& gang) {
  Communicator& communicator = gang.communicator();
  ScanPlan plan;
  if (gang.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(plan, read_scan_plan(*gang.open_input(kLatePlanInputIndex)));
  }
  using CountSum = PendingSum<uint64_t, uint64_t>;
  LOCKSTEP_ASSIGN_OR_RETURN(CountSum sum, CountSum::start(communicator, plan.positions.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t count, sum.wait());
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator.allocate_node_buffer(count * sizeof(Position)));
  std::ranges::copy(plan.positions, buffer.as_span<Position>().begin());
  if (count > 0)
    LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<uint64_t>()).wait());
  return buffer;
}

}  // namespace

Status apply_late_positions(Gang& gang, NodeInput& input) {
  const TimelineSpan span(gang.communicator(), "late_positions");
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, broadcast_positions(gang));
  const std::span<const Position> positions = buffer.as_span<Position>();
  const auto has_position = [&](uint64_t index) {
    return index < positions.size() && !std::isnan(positions[index].row);
  };
  RankInput& own = input.rank_input;
  for (RejectedFrame& frame : own.rejected_frames) {
    if (!has_position(frame.frame_index)) frame.reason = kNoPositionReason;
  }
  std::vector<NonzeroPixel> pixels;
  for (OwnedInputRecord& frame : std::exchange(own.frames, {})) {
    const uint64_t index = frame.view.frame_index;
    if (has_position(index)) {
      set_frame_record_position(positions[index], frame.bytes);
      LOCKSTEP_ASSIGN_OR_RETURN(frame.view, parse_input_record(frame.bytes));
      own.frames.push_back(std::move(frame));
    } else {
      LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame.view, pixels));
      input.sums.remove_frame(frame.view.kind, pixels);
      own.rejected_frames.push_back({index, std::string(kNoPositionReason)});
    }
  }
  return {};
}

}  // namespace lockstep::ptycho
