// Converts the coordinator's responses to the types of lockstep/job_info.h.
#pragma once

#include "lockstep/job_info.h"
#include "proto/client.pb.h"

namespace lockstep {

proto::Account to_proto(const Account& account);
JobInfo from_proto(const proto::JobInfo& job);
std::vector<JobInfo> from_proto(const proto::JobList& list);
LogPage from_proto(const proto::Logs& logs);
ClusterInfo from_proto(const proto::ClusterInfo& cluster);

}  // namespace lockstep
