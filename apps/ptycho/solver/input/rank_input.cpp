#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

Result<bool> RankInputBuilder::add_record(ByteSpan record) {
  LOCKSTEP_ASSIGN_OR_RETURN(InputRecord view, parse_input_record(record));
  if (view.kind == InputRecordKind::kRejection) {
    input_.rejected_frames.push_back({view.frame_index, std::string(to_string_view(view.payload))});
    return false;
  }
  if (view.kind == InputRecordKind::kBeamCenter) {
    input_.beam_center = view.position;
    return false;
  }
  const auto [entry, is_new] = indices_.try_emplace(view.frame_index, input_.frames.size());
  if (!is_new) {
    ++input_.duplicate_count;
    if (to_string_view(input_.frames[entry->second].bytes) == to_string_view(record)) return false;
    return make_error(ErrorCode::kInvalidArgument,
                      "the scan has two different frames with index {}, so it mixes two series",
                      view.frame_index);
  }
  std::vector<std::byte> bytes(record.begin(), record.end());
  view.payload = ByteSpan(bytes).last(view.payload.size());
  input_.has_intensity_frames |= view.kind == InputRecordKind::kIntensityFrame;
  input_.frames.push_back({std::move(bytes), view});
  return true;
}

}  // namespace lockstep::ptycho
