#pragma once

#include "proto/runtime.pb.h"
#include "proto/worker.pb.h"

namespace lockstep {

proto::InputSummary summarize_input(const proto::Manifest& manifest);

/// Returns the ranks of all nodes that have this node's host address.
uint32_t count_host_ranks(const proto::LaunchGang& launch);

/// Returns the fields of StartRank that all ranks share, which are all except `rank`.
proto::StartRank make_start_rank(const proto::LaunchGang& launch, const proto::Stage& stage,
                                 const proto::GangData& data);

}  // namespace lockstep
