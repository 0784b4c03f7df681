#pragma once

#include <algorithm>

#include "lockstep/resources.h"
#include "proto/job.pb.h"

namespace lockstep {

inline RankResources get_rank_resources(const proto::Stage& stage) {
  const proto::Resources& resources = stage.rank_resources();
  return {std::max(resources.core_count(), 1U), resources.gpu_count(), resources.memory_bytes()};
}

}  // namespace lockstep
