// Decides which live positions belong to a series (docs/beamline.md, journal/live-positions.md).
#pragma once

#include <cmath>

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// The limits of what the controller knows about the messages of one gateway.
struct GatewayCoverage {
  double takeover_time = 0;
  double unreachable_time = HUGE_VAL;
  double first_unrouted_time = HUGE_VAL;  ///< Of a series that has no scan yet.
};

struct PairingEvidence {
  std::span<const Acquisition> acquisitions;  ///< Unclaimed, and for each gateway in the order of arrival.
  std::vector<Acquisition> claimed_acquisitions;  ///< Of an earlier version of the scan.
  std::vector<const ScanStatus*> waiting_scans;   ///< The scans without a decision.
  /// The two lists have every message that arrived before this time.
  double observed_until_time = 0;
  std::map<GatewayId, GatewayCoverage> coverage_by_gateway;
  PairingHistory history;
  double idle_timeout_seconds = 0;
  bool has_timed_out = false;  ///< The scan cannot wait for further positions.
};

struct Pairing {
  std::string error;  ///< Why the series has no positions.
  /// The series' acquisitions. After an error, the unclaimed ones that are nearest in time.
  std::vector<std::string> stream_names;
  std::string warning;
  bool withdraws_claim = false;  ///< The error also concerns the positions of an earlier version.
};

/// `scan` must have ended, with at least one frame. Returns nothing while later messages can change the
/// result.
std::optional<Pairing> pair_positions(const ScanStatus& scan, const PairingEvidence& evidence);

/// Returns false if `acquisition` names no series and has samples from outside the time of `scan`.
bool may_belong_to(const Acquisition& acquisition, const ScanStatus& scan);

/// Keeps other series from claiming another gateway's copy of the positions of `scan`. It can be repeated.
void record_series_ends(const ScanStatus& scan, PairingHistory& history);

/// Returns `evidence.history` with the final decision about `scan`.
PairingHistory extend_history(const ScanStatus& scan, const PairingEvidence& evidence,
                              const Pairing& pairing);

}  // namespace lockstep::ptycho
