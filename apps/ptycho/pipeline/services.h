// The two service stages of a pipeline's job. Their parameters are encode_pipeline_options.
#pragma once

#include "lockstep/stage_context.h"

namespace lockstep::ptycho {

inline constexpr char kReceiverFunctionName[] = "receive";
inline constexpr char kControllerFunctionName[] = "control";

/// Appends the frames from one connection to a detector socket to the streams of their series.
/// Progress::completed_count is the number of messages.
Status run_receiver(Task& task);

/// Submits a job for each series, seals its streams and writes its result file.
Status run_controller(Task& task);

}  // namespace lockstep::ptycho
