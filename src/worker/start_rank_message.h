#pragma once

#include "proto/runtime.pb.h"
#include "proto/worker.pb.h"

namespace lockstep {

/// Returns the fields of StartRank that all ranks share, which are all except `rank`.
proto::StartRank make_start_rank(const proto::LaunchGang& launch, const proto::Stage& stage,
                                 const proto::GangData& data);

}  // namespace lockstep
