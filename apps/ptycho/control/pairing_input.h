// The recent series and acquisitions, in the form in which they are paired.
#pragma once

#include <cmath>

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// The difference between the arrivals of a frame and its sample that buffering in the sources explains.
inline constexpr double kBufferingSeconds = 1;

struct PairingEvidence {
  std::span<const Acquisition> acquisitions;     ///< For each gateway in the order of arrival.
  std::vector<const ScanStatus*> waiting_scans;  ///< The scans without a decision.
  /// The two lists have every message that arrived at a reachable gateway before this time.
  double observed_until_time = 0;
  double unreachable_time = HUGE_VAL;  ///< An unreachable gateway may have positions from this time on.
  PairingHistory history;
  double idle_timeout_seconds = 0;
  bool has_pandabox = false;
};

SeriesSummary summarize_series(const ScanStatus& scan);

/// A series that has frames.
struct Series : SeriesSummary {
  Extent frames;                 ///< Of all gateways, whose clocks may differ by kClockToleranceSeconds.
  double tolerance_seconds = 0;  ///< kBufferingSeconds and one frame period.

  /// Returns the frames of one gateway, or else `frames`.
  const Extent& get_frames(GatewayId gateway_id) const;
  double get_distance_seconds(const Extent& samples) const {
    return std::max({0.0, samples.first_time - frames.last_time, frames.first_time - samples.last_time});
  }
  /// After this time, nothing further can arrive together with this series or with its acquisition.
  double get_decision_time() const { return frames.last_time + 2 * tolerance_seconds; }
  bool has_claimed(const Acquisition& acquisition) const {
    return std::ranges::count(stream_names, acquisition.stream_name) > 0;
  }
};

/// The parts that one gateway has of one acquisition.
struct Chain {
  std::vector<const Acquisition*> parts;
  Extent samples;
  uint64_t received_count = 0;
  const Series* owner = nullptr;  ///< It has claimed one of the parts.

  GatewayId get_gateway_id() const { return parts.front()->gateway_id; }
  const Part& get_last_part() const { return parts.back()->part; }
  bool names_series() const { return get_last_part().has_series; }
  bool has_end_message() const { return get_last_part().end == PartEnd::kEndMessage; }
  bool may_continue() const {
    return get_last_part().is_open() || get_last_part().end == PartEnd::kInterrupted;
  }
  bool is_available_to(const Series& series) const { return owner == nullptr || owner == &series; }
};

/// It refers to the evidence, which must not change meanwhile.
struct PairingInput {
  explicit PairingInput(const PairingEvidence& pairing_evidence);
  PairingInput(const PairingInput&) = delete;

  const Series* find_series(const std::string& scan_name) const;

  const PairingEvidence& evidence;
  std::vector<Series> series;  ///< Oldest first.
  std::vector<Chain> chains;   ///< For each gateway in the order of arrival.
};

/// Returns the duration of `extent`, without a pause that takes most of it.
double get_streaming_seconds(const Extent& extent);

}  // namespace lockstep::ptycho
