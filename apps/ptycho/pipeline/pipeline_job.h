// Starts a pipeline as a job of service stages.
#pragma once

#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

/// Checks the options and their files without a cluster.
Status validate_pipeline_options(const PipelineOptions& options);

/// Uploads the running executable, which must register the functions of services.h, and the files that
/// `options` names. A relative positions path with kSeriesPlaceholder refers to `further_files`.
/// Returns kAlreadyExists if a pipeline of this name is running or belongs to another user, or if another
/// pipeline reads one of its PUSH sockets. An error leaves no job.
Result<JobId> submit_pipeline(Client& client, const PipelineOptions& options,
                              std::map<std::string, std::string> further_files = {});

/// Submits a job whose services take over the scans and sockets of the running pipeline of this name.
/// Returns kNotFound if there is none.
Result<JobId> update_pipeline(Client& client, const PipelineOptions& options);

/// Returns the job of a pipeline, or its error if it has failed or was cancelled.
Result<JobInfo> get_pipeline_job(Client& client, JobId job_id);

/// Returns once the services run, the position source is connected and the gateways have handed over.
Status wait_for_pipeline_start(Client& client, const PipelineOptions& options, JobId job_id,
                               ProgressLine& progress);

}  // namespace lockstep::ptycho
