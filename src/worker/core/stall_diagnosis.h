// Explains why ranks make no progress. Heartbeats carry the states of stalled ranks to the root, which
// compares them. The states are of different ages, so each rule uses only facts that cannot change later.
#pragma once

#include <functional>
#include <optional>

#include "lockstep/types.h"
#include "proto/gang.pb.h"

namespace lockstep {

/// Bounds the groups of one report. Further groups are left out, except as many blocked ones again.
inline constexpr int kMaximumStalledGroupCount = 64;

using StallReport = google::protobuf::RepeatedPtrField<proto::StalledRanks>;

/// Adds `group`, whose ranks are higher than those in `report`, and merges groups with equal states.
void add_stalled_ranks(StallReport& report, const proto::StalledRanks& group);

/// Returns a failure if two ranks called different collectives, if a rank waits for one that has finished,
/// or if a rank has waited for longer than `collective_timeout` or for one that has exceeded its stall
/// timeout.
std::optional<proto::Failure> diagnose_stall(const StallReport& report, Duration collective_timeout);

/// Returns a failure if some of the `rank_count` ranks have finished, the others except rank 0 sleep in their
/// own code, and `is_rendezvous_blocked`, which gets the number of those others, returns true.
std::optional<proto::Failure> diagnose_rendezvous(const StallReport& report, uint32_t rank_count,
                                                  const std::function<bool(uint32_t)>& is_rendezvous_blocked);

/// Names the ranks that are blocked in their own code while others wait or have finished. Empty if there is
/// none.
/// With the gang's `rank_count`, it also names them if all ranks are blocked and sleep.
std::string describe_blocked_ranks(const StallReport& report, std::optional<uint32_t> rank_count = {});

}  // namespace lockstep
