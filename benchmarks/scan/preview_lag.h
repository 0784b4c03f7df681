// Measures how long after its arrival a frame's area appears in the live schedule's preview.
#pragma once

#include "lockstep/client.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

struct TimedPreview {
  double time = 0;  ///< When the client had it, in seconds since the Unix epoch.
  Preview phase;
};

/// Adds the solver's preview of the phase to `previews` if it has changed.
Status record_preview(Client& client, const JobInfo& job, std::vector<TimedPreview>& previews);

struct PreviewLag {
  double median_seconds = 0;
  double p95_seconds = 0;
};

/// The lag of a frame ends with the first preview whose phase around it has a correlation of 0.8 with that of
/// `result`, and is infinite without one. `positions` are the planned ones, whose frames arrive evenly from
/// `start_time` to `end_time`. `beam_width` is in pixels.
PreviewLag measure_preview_lag(std::span<const TimedPreview> previews, const SolverResult& result,
                               std::span<const Position> positions, double beam_width, double start_time,
                               double end_time);

}  // namespace lockstep::ptycho
