// Other users' gangs and tasks, which use a fixed amount of CPU time and report when they did.
#pragma once

#include "beamlines/program/facility_plan.h"
#include "lockstep/client.h"
#include "lockstep/program.h"

namespace lockstep::ptycho {

/// CPU time that contributed to a result. Trivially copyable.
struct KeptWork {
  double start_time = 0;
  double end_time = 0;
  double cpu_seconds = 0;
  double slot_count = 0;
};

void add_compute_functions(FunctionRegistry& registry);
/// The job runs the calling program.
Job make_compute_job(const ComputeJobPlan& plan);
/// Requires that the job has succeeded. Work that a preemption, an eviction or a fault discarded is absent.
Status read_kept_work(Client& client, JobId job_id, std::vector<KeptWork>& work);

}  // namespace lockstep::ptycho
