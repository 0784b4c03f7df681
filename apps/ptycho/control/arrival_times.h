// Relates the arrival times of the frames and the position samples of one gateway.
#pragma once

#include <cmath>

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// The difference between the arrivals of a frame and its sample that buffering in the sources explains.
inline constexpr double kBufferingSeconds = 1;
/// The series of a backlog end within this time of each other.
inline constexpr double kBacklogSeconds = 0.1;

/// The parts that one gateway has of one acquisition.
struct Chain {
  std::vector<const Acquisition*> parts;
  Extent samples;

  const Part& get_last_part() const { return parts.back()->part; }
  bool names_series() const { return get_last_part().has_series; }
  bool may_continue() const {
    return get_last_part().is_open() || get_last_part().end == PartEnd::kInterrupted;
  }
  /// Returns whether the sample count allows that the acquisition belongs to `series`.
  bool fits_length(const UnpairedSeries& series) const {
    return (samples.end_index >= series.end_index || get_last_part().end != PartEnd::kEndMessage) &&
           (series.announced_frame_count == 0 ||
            samples.end_index <= std::max(series.announced_frame_count, series.end_index));
  }
  /// Extrapolates from the first batch when sample `index` would have arrived on its own.
  double estimate_arrival_time(uint64_t index) const {
    const auto first_index = static_cast<double>(samples.first_index + parts[0]->part.first_batch_size - 1);
    const double period_count = std::max(1.0, static_cast<double>(samples.end_index - 1) - first_index);
    return samples.first_time + (static_cast<double>(index) - first_index) *
                                    (samples.last_time - samples.first_time) / period_count;
  }
  bool spans_restart() const {
    return std::ranges::adjacent_find(parts, [](const Acquisition* earlier, const Acquisition* later) {
             return earlier->part.end_sequence_number < later->part.id.first_sequence_number;
           }) != parts.end();
  }
};

std::map<GatewayId, std::vector<Chain>> join_parts(std::span<const Acquisition> acquisitions);
bool has_frames(const ScanStatus& scan, GatewayId gateway_id);
double get_frame_period_seconds(const Extent& frames);
/// Returns whether another gateway of the first socket knows better when the series ended.
bool has_better_end_time(const ScanStatus& scan, GatewayId gateway_id);
/// Returns whether any gateway has received the ends of two series at nearly the same time.
bool have_close_ends(const ScanStatus& scan, const ScanStatus& other);

/// The arrival times of a series, on the clock of one gateway if that has frames of it.
class SeriesInterval {
 public:
  SeriesInterval(const ScanStatus& scan, GatewayId gateway_id) {
    for (const auto& [id, source] : scan.sources) {
      if (!has_frames(scan, gateway_id) || id == gateway_id || source.socket_index != 0)
        frames_.merge_extent(source.frames);
    }
    // A sample can precede its frame by the exposure time.
    tolerance_ = kBufferingSeconds + get_frame_period_seconds(frames_);
  }

  const Extent& get_frames() const { return frames_; }
  /// After this time, no further acquisition or series can compete for the pairing.
  double get_decision_time() const { return frames_.last_time + 2 * tolerance_; }
  double get_distance_seconds(const Extent& samples) const {
    return std::max({0.0, samples.first_time - frames_.last_time, frames_.first_time - samples.last_time});
  }
  bool contains(const Extent& samples) const {
    return samples.first_time >= frames_.first_time - tolerance_ &&
           samples.last_time <= frames_.last_time + tolerance_;
  }
  bool is_concurrent_with(const Chain& chain) const {
    return contains(chain.samples) && chain.samples.last_time - chain.samples.first_time > tolerance_ &&
           frames_.last_time - frames_.first_time > tolerance_ &&
           std::abs(chain.estimate_arrival_time(frames_.first_index) - frames_.first_time) <= tolerance_;
  }
  double get_end_distance_seconds(const Extent& samples) const {
    return std::abs(samples.last_time - frames_.last_time);
  }
  bool ends_with(const Extent& samples) const {
    return contains(samples) && samples.last_time >= frames_.last_time - tolerance_;
  }
  /// Returns whether messages of `other` arrived when the series ended, or were overdue then.
  bool overlaps_end(const Extent& other) const {
    return get_end_distance_seconds(other) <= tolerance_ ||
           (other.first_time < frames_.last_time - kBacklogSeconds && other.last_time > frames_.last_time);
  }

 private:
  Extent frames_;
  double tolerance_ = 0;
};

}  // namespace lockstep::ptycho
