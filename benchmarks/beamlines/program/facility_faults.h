// The faults of `bench beamlines`.
#pragma once

#include "beamlines/program/facility_plan.h"
#include "ptycho/job/cluster_session.h"

namespace lockstep::ptycho {

struct FacilityFault {
  std::string kind;
  double time = 0;  ///< In seconds since the Unix epoch.
};

/// Kills or pauses a random worker without gateways, or kills the leader, once in each interval. Each node
/// returns a few seconds later. It injects nothing into a given cluster, and reports its lost workers and
/// elections instead.
Result<std::vector<FacilityFault>> run_faults(const ClusterSession& session, const FacilityOptions& options,
                                              double start_time);

}  // namespace lockstep::ptycho
