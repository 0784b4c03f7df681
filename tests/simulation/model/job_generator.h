// Random job graphs.
#pragma once

#include "simulation/model/world.h"

namespace lockstep::simulation {

/// Returns a job with one program and one stage, whose retries are practically unlimited.
proto::JobSpec make_single_stage_job(const std::string& name, proto::StageKind kind, uint32_t process_count);

/// Returns a DAG of task, service and gang stages with narrow, shuffle and broadcast edges.
proto::JobSpec generate_batch_job(World& world, const std::string& name);

/// Returns tasks that consume the stream `name`, followed by a gang that reserves its slots.
proto::JobSpec generate_stream_job(World& world, const std::string& name);

/// Gives the job one of four priorities, and lets the scheduler select the rank counts of some gangs.
void add_contention(World& world, proto::JobSpec& spec);

}  // namespace lockstep::simulation
