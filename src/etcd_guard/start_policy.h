// Decides whether an etcd member may start while the others have no quorum. Performs no I/O.
// docs/formats/etcd-guard.md gives the argument for its safety.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>

#include "lockstep/status.h"

namespace lockstep::etcd_guard {

/// The last entry of a Raft log, ordered as in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  bool is_empty() const { return index == 0; }
  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

enum class MemberState {
  kWaiting,   ///< etcd is not running.
  kStarting,  ///< etcd is running and can vote.
  kServing,   ///< etcd has also applied a write since it started.
};

struct MemberStatus {
  MemberState state = MemberState::kWaiting;
  bool is_bootstrapping = false;  ///< The member belongs to a new cluster and has never served.
  LogPosition position;           ///< While waiting. Empty if the member has no usable data.
};

/// Returns success if the member `own_index` may start, and otherwise the reason to wait.
/// `members` has no value for a member whose guard did not answer.
Status check_start_without_quorum(std::span<const std::optional<MemberStatus>> members, size_t own_index);

}  // namespace lockstep::etcd_guard
