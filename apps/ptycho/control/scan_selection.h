// Decides to which scan a part belongs, although a detector can repeat its series identifiers.
#pragma once

#include <cmath>

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// The largest difference between the clocks of two gateways. A detector takes longer to restart.
inline constexpr double kClockToleranceSeconds = 5;

/// A part in a gateway's report.
struct ReportedPart {
  GatewayId gateway_id = 0;
  uint32_t socket_index = 0;
  bool is_subscriber = false;  ///< Other gateways get the same messages.
  bool is_reachable = true;
  const Part* part = nullptr;
  double gateway_start_time = 0;
  bool follows_failure = false;          ///< As in GatewayReport.
  double indexed_until_time = HUGE_VAL;  ///< As in SpoolReport.
  bool awaits_upload = false;            ///< As in GatewayReport.
};

/// Returns the scan that is nearest in time among those that the part can belong to, or null.
/// `candidates` are the scans with the part's series identifier, oldest first.
const ScanStatus* select_scan(std::span<const ScanStatus* const> candidates, const ReportedPart& reported,
                              double idle_timeout_seconds);

/// For a part that select_scan refuses, returns whether its next frames could show that it is a late copy of
/// one of `candidates`.
bool needs_frame_hashes(std::span<const ScanStatus* const> candidates, const ReportedPart& reported,
                        double idle_timeout_seconds);

/// For the result of select_scan, returns whether the part's next frames could show that it is another
/// series.
bool needs_frame_indices(const ScanStatus& scan, const ReportedPart& reported, double idle_timeout_seconds);

/// Returns whether the start message of `reported`, which is a part of another scan, was sent after `scan`.
bool is_followed_by(const ScanStatus& scan, const ReportedPart& reported);

/// Returns whether another subscriber of a PUB socket has stored the frames of a part that has ended.
bool is_stored_by_peer(const ScanStatus& scan, const ReportedPart& reported);

}  // namespace lockstep::ptycho
