// Decides which live positions belong to a series (docs/live-positions.md,
// journal/decisions/one-pairing-rule.md).
#pragma once

#include "ptycho/control/pairing_input.h"

namespace lockstep::ptycho {

struct Pairing {
  PairingState state = PairingState::kPaired;
  std::string error;  ///< Why the series has no positions.
  /// The series' acquisitions. After an error, the unclaimed ones that are nearest in time.
  std::vector<std::string> stream_names;
  uint64_t sample_count = 0;  ///< Of the stored parts among the series' acquisitions.

  bool has_positions() const {
    return state == PairingState::kPaired || state == PairingState::kPairedShortSeries;
  }
};

/// `series` must have ended. Returns nothing while messages that are still due can change the result, unless
/// the scan `has_timed_out`. Call it again when overdue messages arrive.
std::optional<Pairing> pair_positions(const PairingInput& input, const Series& series, bool has_timed_out);

/// Returns whether `chain` has no series number, and ended after the previous series and by the end of this
/// one.
bool is_counted_for(const PairingInput& input, const Series& series, const Chain& chain);

/// Returns the number of series minus that of acquisitions, from the latest pairing to the end of `series`.
int64_t compute_acquisition_deficit(const PairingInput& input, const Series& series);

}  // namespace lockstep::ptycho
