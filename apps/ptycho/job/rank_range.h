// The rank counts from which the scheduler selects that of a scan's gang.
#pragma once

#include "lockstep/job_info.h"

namespace lockstep::ptycho {

struct RankRange {
  uint32_t minimum = 0;  ///< Stage::minimum_initial_rank_count.
  uint32_t maximum = 0;  ///< Stage::process_count.
};

/// Counts the ranks that the usable workers with `labels` could run if they were idle.
uint32_t count_fitting_ranks(const ClusterInfo& cluster, const std::vector<std::string>& labels,
                             const RankResources& resources);

/// Returns the range for a scan whose user has not set a rank count. A `frame_count` of 0 is unknown.
RankRange select_rank_range(const ClusterInfo& cluster, const std::vector<std::string>& labels,
                            const RankResources& resources, uint64_t frame_count);

}  // namespace lockstep::ptycho
