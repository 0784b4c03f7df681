// The service stages of a pipeline's job: one for each detector socket, and then the controller's.
#pragma once

#include "lockstep/program.h"
#include "lockstep/stage_context.h"
#include "ptycho/pipeline/scan_archive.h"

namespace lockstep::ptycho {

/// The controller's count of the gateways that have not reported their stop.
inline constexpr char kGatewayMetricName[] = "gateways";
inline constexpr char kGatewayFunctionName[] = "gateway";
inline constexpr char kControllerFunctionName[] = "control";

/// Spools the messages of one socket and forwards them to the streams of their scans. The instance with
/// task_index 1 is the standby. The parameters are encode_pipeline_options, with the stage's socket_index.
Status run_gateway(Task& task);

/// Submits a job for each series, seals its streams and writes its result file. The parameters are
/// encode_pipeline_options.
Status run_controller(Task& task);

/// Returns the functions that a program must serve if it starts a pipeline.
inline FunctionRegistry make_service_registry() {
  return {.task_functions = {{kGatewayFunctionName, run_gateway},
                             {kControllerFunctionName, run_controller},
                             {kArchiveFunctionName, run_archive}}};
}

}  // namespace lockstep::ptycho
