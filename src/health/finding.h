// A conclusion about one worker (docs/worker-health.md).
#pragma once

#include <string>

#include "common/identifiers.h"
#include "proto/health_records.pb.h"

namespace lockstep {

/// Healthy processors differ by a factor of 2.
inline constexpr double kSlowProcessorFactor = 2.5;
/// With fewer workers, the median does not show which of them deviates.
inline constexpr size_t kMinimumComparedWorkerCount = 3;

struct Finding {
  WorkerId worker_id;
  proto::WorkerDefect defect = proto::WORKER_DEFECT_NONE;
  std::string reason;  ///< The evidence, for operators.
};

}  // namespace lockstep
