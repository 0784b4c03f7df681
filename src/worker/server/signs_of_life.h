#pragma once

#include <set>

#include "common/identifiers.h"
#include "proto/health.pb.h"

namespace lockstep {

/// Implements WorkerHost::find_signs_of_life. A target that the kernel cannot inspect counts as running.
std::set<WorkerId> find_signs_of_life(const proto::SilenceQuery& query,
                                      const std::vector<std::string>& local_addresses);

}  // namespace lockstep
