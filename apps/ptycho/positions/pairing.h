// Decides which acquisition holds the positions of a series (docs/beamline.md, journal/live-positions.md).
#pragma once

#include <deque>
#include <map>

#include "ptycho/positions/acquisition.h"

namespace lockstep::ptycho {

enum class SeriesState { kOpen, kEnded, kPaired, kUnpaired };

struct LiveSeries {
  uint64_t number = 0;
  uint64_t frame_count = 0;  ///< As announced by the start message, or 0.
  SeriesTiming timing;
  SeriesState state = SeriesState::kOpen;
  double claim_time = 0;  ///< Of its first request for positions.
};

struct PairingHistory {
  std::deque<Acquisition> acquisitions;      ///< In the order of arrival.
  std::map<std::string, LiveSeries> series;  ///< Those that are open or have ended, by scan name.
  std::deque<LiveSeries> decided_series;
  bool has_source_error = false;
};

/// Returns whether `acquisition` has the number of `series`, and is not from an earlier use of that number.
bool is_named_by(const LiveSeries& series, const Acquisition& acquisition);

/// Returns the index of the acquisition of `series`, which is an entry of `history.series` that has ended.
/// Returns kFailedPrecondition with the cause if there is none or if another explanation fits the evidence,
/// and nothing if events after `now` can change the result.
std::optional<Result<size_t>> find_acquisition(const PairingHistory& history, const LiveSeries& series,
                                               double now);

}  // namespace lockstep::ptycho
