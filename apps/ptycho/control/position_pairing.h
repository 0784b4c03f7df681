// Decides which live positions belong to a series (docs/live-positions.md,
// journal/decisions/live-positions.md).
#pragma once

#include <set>

#include "ptycho/control/arrival_matching.h"

namespace lockstep::ptycho {

struct Pairing {
  std::string error;  ///< Why the series has no positions.
  /// The series' acquisitions. After an error, the unclaimed ones that are nearest in time.
  std::vector<std::string> stream_names;
  std::string warning;
  bool withdraws_claim = false;  ///< The error also concerns the positions of an earlier version.
  bool is_absent = false;        ///< The error is that no acquisition fits.
  bool is_short = false;         ///< The error is that the acquisition lacks its last samples.
  bool is_by_end_time = false;   ///< There is no better evidence than Coincidence::kByEndTime.
  uint64_t sample_count = 0;     ///< Of the stored parts among the series' acquisitions.
};

/// `series` must have ended. Returns nothing while messages that are still due can change the result, unless
/// the scan `has_timed_out`. Call it again when overdue messages arrive.
std::optional<Pairing> pair_positions(const ArrivalMatching& matching, const ArrivalMatching::Series& series,
                                      bool has_timed_out);

/// Returns what the source's timing is known to be after the decision `pairing` about `series`.
SourceTiming infer_source_timing(const ArrivalMatching& matching, const ArrivalMatching::Series& series,
                                 const Pairing& pairing);

/// Returns the acquisitions that `series` has claimed or that a later decision must consider for it.
std::vector<Acquisition> list_candidate_acquisitions(const ArrivalMatching& matching,
                                                     const ArrivalMatching::Series& series);

/// Removes the oldest of the recent series and its acquisitions from `record`, if no further message should
/// concern it, and returns whether it has. `reading_gateway_ids` may read the position source, and the scans
/// `uploading_names` wait for a reachable gateway. This invalidates `matching`.
bool retire_oldest_series(const ArrivalMatching& matching, const std::set<GatewayId>& reading_gateway_ids,
                          const std::set<std::string>& uploading_names, ControllerRecord& record);

/// Makes the pairing ignore that any earlier series or acquisition has no partner.
void restart_pairing(ControllerRecord& record);

}  // namespace lockstep::ptycho
