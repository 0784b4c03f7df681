// Keeps two pipelines from reading one PUSH socket, which would give each half of the messages.
// A gateway stage's name lists its PUSH sockets, because every user can read it while the stage runs.
#pragma once

#include "lockstep/client.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

inline constexpr std::string_view kPipelineJobNamePrefix = "pipeline ";

std::string make_gateway_stage_name(const PipelineOptions& options, uint32_t socket_index);

/// Returns kAlreadyExists if a job of another pipeline reads one of the PUSH sockets of `options`.
/// With `own_job_id`, only earlier jobs count, so that one of two simultaneous starts succeeds.
Status check_socket_claims(Client& client, const PipelineOptions& options,
                           std::optional<JobId> own_job_id = std::nullopt);

}  // namespace lockstep::ptycho
