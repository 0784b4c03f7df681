// The response bodies of the dashboard's API (docs/dashboard.md). Invalid UTF-8 becomes U+FFFD.
#pragma once

#include "coordinator/core/cluster_view.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::dashboard {

std::string format_overview(const proto::ClusterInfo& cluster, const proto::JobList& jobs);
std::string format_job(const proto::JobInfo& job, const std::map<uint32_t, StageTelemetry>& telemetry);
std::string format_coordinators(const proto::ClusterInfo& cluster);
std::string format_streams(const AttributedStreamPage& page);
std::string format_logs(const proto::Logs& logs);
/// Uses the Prometheus text format. A name that ends in _total is a counter.
std::string format_metrics(const std::map<std::string, double>& metrics);
/// Returns the gauges that have a worker_id label, in the same format.
std::string format_worker_metrics(const proto::ClusterInfo& cluster);

}  // namespace lockstep::dashboard
