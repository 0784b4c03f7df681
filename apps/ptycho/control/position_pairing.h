// Decides which live positions belong to a series (docs/beamline.md, journal/live-positions.md).
#pragma once

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

struct PairingEvidence {
  std::span<const Acquisition> acquisitions;     ///< Unclaimed, and for each gateway in the order of arrival.
  std::vector<const ScanStatus*> waiting_scans;  ///< The scans without a decision.
  /// The two lists have every message that arrived before this time.
  double observed_until_time = 0;
  double last_unpaired_time = 0;  ///< See ControllerRecord.
  double last_paired_time = 0;    ///< See ControllerRecord.
  double idle_timeout_seconds = 0;
  bool has_timed_out = false;  ///< The scan cannot wait for further positions.
};

struct Pairing {
  std::string error;  ///< Why the series has no positions.
  /// The series' acquisitions. After an error, the unclaimed ones that are nearest in time.
  std::vector<std::string> stream_names;
  std::string warning;
  bool follows_unpaired_input = false;  ///< One source may be a scan late.
};

/// `scan` must have ended, with at least one frame. Returns nothing while later messages can change the
/// result.
std::optional<Pairing> pair_positions(const ScanStatus& scan, const PairingEvidence& evidence);

}  // namespace lockstep::ptycho
