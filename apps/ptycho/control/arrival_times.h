// Relates the arrival times of the frames and the position samples.
#pragma once

#include <cmath>

#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

/// The difference between the arrivals of a frame and its sample that buffering in the sources explains.
inline constexpr double kBufferingSeconds = 1;

/// The parts that one gateway has of one acquisition.
struct Chain {
  std::vector<const Acquisition*> parts;
  Extent samples;
  uint64_t received_count = 0;

  GatewayId get_gateway_id() const { return parts.front()->gateway_id; }
  const Part& get_last_part() const { return parts.back()->part; }
  bool names_series() const { return get_last_part().has_series; }
  bool has_end_message() const { return get_last_part().end == PartEnd::kEndMessage; }
  bool may_continue() const {
    return get_last_part().is_open() || get_last_part().end == PartEnd::kInterrupted;
  }
  /// Returns whether the sample count allows that the acquisition belongs to `series`.
  bool fits_length(const UnpairedSeries& series) const {
    return (samples.end_index >= series.end_index || !has_end_message()) &&
           (series.announced_frame_count == 0 ||
            samples.end_index <= std::max(series.announced_frame_count, series.end_index));
  }
};

/// How an acquisition arrived relative to a series, from the weakest evidence to the strongest.
enum class Coincidence {
  kNone,
  kByEndTime,   ///< A backlog of either source can also look like this.
  kConcurrent,  ///< A backlog arrives at once, so neither source had one.
};

/// Returns `extent` on a clock that is `seconds` ahead.
Extent shift_times(Extent extent, double seconds);

/// The arrival times of a series. All times are on one clock.
class SeriesInterval {
 public:
  /// `frames_by_gateway` must have at least one frame.
  explicit SeriesInterval(std::map<GatewayId, Extent> frames_by_gateway);

  /// Has the earliest arrivals of the first and of the last frames at any gateway.
  const Extent& get_frames() const { return frames_; }
  double get_tolerance_seconds() const { return tolerance_; }
  /// After this time, no further acquisition or series can end together with this one.
  double get_decision_time() const { return frames_.last_time + 2 * tolerance_; }
  double get_distance_seconds(const Extent& samples) const {
    return std::max({0.0, samples.first_time - frames_.last_time, frames_.first_time - samples.last_time});
  }
  bool contains(GatewayId gateway_id, const Extent& samples) const;
  Coincidence compare_arrivals(const Chain& chain) const;

 private:
  bool contains(const Extent& frames, const Extent& samples) const {
    return samples.first_time >= frames.first_time - tolerance_ &&
           samples.last_time <= frames.last_time + tolerance_;
  }
  bool is_near(double time, double other_time) const { return std::abs(time - other_time) <= tolerance_; }
  bool may_join_two_acquisitions(const Chain& chain, const Extent& frames) const;
  bool is_concurrent(const Chain& chain, const Extent& frames) const;
  bool ends_together(const Chain& chain, const Extent& frames) const;

  std::map<GatewayId, Extent> frames_by_gateway_;
  Extent frames_;
  double tolerance_ = 0;
};

}  // namespace lockstep::ptycho
