#include "wire_up/wire_up_benchmark.h"

#include <cmath>
#include <cstdlib>

#include "lockstep/interruption.h"
#include "lockstep/local_cluster.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kRunTimeout = std::chrono::minutes(3);

/// Returns nullptr if the user has selected a cluster.
Result<std::unique_ptr<TemporaryCluster>> start_cluster_if_needed(const WireUpOptions& options) {
  if (!options.cluster_file.empty() || std::getenv("LOCKSTEP_CLUSTER") != nullptr) {
    if (options.worker_count == 0) return nullptr;
    return make_error(ErrorCode::kInvalidArgument,
                      "--workers {} applies to a temporary cluster, but --cluster or LOCKSTEP_CLUSTER is set",
                      options.worker_count);
  }
  LocalClusterOptions cluster{.worker_count = options.worker_count};
  if (cluster.worker_count == 0) {
    cluster.worker_count = static_cast<uint32_t>(
        std::ceil(options.rank_count / (1 - options.background_occupancy) / cluster.slot_count));
  }
  fmt::print(stderr, "Starting {} workers\n", cluster.worker_count);
  return TemporaryCluster::start(cluster);
}

Result<Job> make_job(const WireUpOptions& options) {
  Program program = options.program;
  if (program.executable.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(program.executable, find_program("lockstep-ptycho-solver"));
  }
  Job job{.name = "wire-up", .required_labels = options.required_labels, .queue_timeout = kRunTimeout / 2};
  job.add_stage({.kind = StageKind::kGang,
                 .program = std::move(program),
                 .function = options.function,
                 .process_count = options.rank_count,
                 .max_attempts = 1});
  return job;
}

Result<AttemptInfo> run_gang(Client& client, const Job& job) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client.submit_job(job));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, wait_for_job_or_interruption(client, job_id, kRunTimeout));
  if (!info.has_ended()) {
    LOCKSTEP_RETURN_IF_ERROR(client.cancel_job(job_id));
    return make_error(ErrorCode::kDeadlineExceeded, "job {} did not end within {} s", job_id,
                      to_seconds(kRunTimeout));
  }
  LOCKSTEP_RETURN_IF_ERROR(info.error.with_context(fmt::format("job {}", job_id)));
  return info.stages.front().attempts.front();
}

}  // namespace

Result<WireUpReport> measure_wire_up(const WireUpOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Job job, make_job(options));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto cluster, start_cluster_if_needed(options));
  const std::filesystem::path cluster_file = cluster ? cluster->get_client_file() : options.cluster_file;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = cluster_file}));
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster_info, client->get_cluster());
  std::unique_ptr<load::BackgroundLoad> background_load;
  if (options.background_occupancy > 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(background_load,
                              load::BackgroundLoad::start({.cluster_file = cluster_file,
                                                           .occupancy = options.background_occupancy,
                                                           .required_labels = options.background_labels}));
  }

  WireUpReport report{.worker_count = cluster_info.workers.size()};
  while (report.runs.size() < options.repeat_count) {
    LOCKSTEP_ASSIGN_OR_RETURN(report.runs.emplace_back(), run_gang(*client, job));
    fmt::print(stderr, "Run {}: {:.3f} s\n", report.runs.size(), report.runs.back().wire_up_seconds);
  }
  if (background_load) {
    LOCKSTEP_ASSIGN_OR_RETURN(report.occupancy, background_load->stop());
  }
  return report;
}

}  // namespace lockstep::ptycho
