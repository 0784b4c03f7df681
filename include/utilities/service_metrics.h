// Metrics of a service that the engine's commands interpret (docs/services.md).
#pragma once

namespace lockstep {

/// While it is positive, `job cancel` requires --force.
inline constexpr char kActiveCaptureMetricName[] = "active_captures";
/// Each instance reports 1 together with kActiveCaptureMetricName, so the sum shows whether all have
/// reported.
inline constexpr char kCaptureReportMetricName[] = "capture_reports";

}  // namespace lockstep
