#include "etcd_guard/start_policy.h"

#include <algorithm>

namespace lockstep::etcd_guard {

Status check_start_without_quorum(std::span<const std::optional<MemberStatus>> members, size_t own_index) {
  for (size_t index = 0; index < members.size(); ++index) {
    if (!members[index]) return make_error(ErrorCode::kUnavailable, "member {} does not answer", index + 1);
  }
  if (std::ranges::all_of(members, [](const auto& member) { return member->is_bootstrapping; })) return {};

  const LogPosition own_position = members[own_index]->position;
  if (own_position.is_empty())
    return make_error(ErrorCode::kFailedPrecondition, "this member has no usable data");
  size_t running_count = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    const MemberStatus& member = *members[index];
    if (member.state != MemberState::kWaiting) {
      ++running_count;
    } else if (member.position > own_position || (member.position == own_position && index < own_index)) {
      return make_error(ErrorCode::kUnavailable, "member {} starts first", index + 1);
    }
  }
  if (running_count > members.size() / 2) {
    return make_error(ErrorCode::kUnavailable, "the other members have not committed a write");
  }
  return {};
}

}  // namespace lockstep::etcd_guard
