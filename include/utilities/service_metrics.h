// Metrics of a service that the engine's commands interpret (docs/services.md).
#pragma once

namespace lockstep {

/// While it is positive, `job cancel` requires --force.
inline constexpr char kActiveCaptureMetricName[] = "active_captures";

}  // namespace lockstep
