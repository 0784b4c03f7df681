// Divides the last frames of a scan into ever shorter segments (journal/decisions/scan-tail.md).
#pragma once

#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

/// A filter task starts when its segment ends, and the nodes then read its output several times over.
/// Together that takes about as long as the segment, so each segment of the tail takes under half of the
/// remaining time.
class TailDivider {
 public:
  /// Returns whether the segment should end after the frame `frame_index` of `part`.
  bool should_end_segment(const Part& part, uint64_t frame_index) {
    const double elapsed_seconds = part.data.last_time - part.data.first_time;
    if (frame_index >= part.announced_frame_count || elapsed_seconds < kMinimumElapsedSeconds) return false;
    const double remaining_seconds = elapsed_seconds *
                                     static_cast<double>(part.announced_frame_count - frame_index) /
                                     static_cast<double>(part.data.end_index - part.data.first_index);
    if (remaining_seconds > boundary_seconds_ || boundary_seconds_ < kLastBoundarySeconds) return false;
    boundary_seconds_ = kRemainingFraction * remaining_seconds;
    return true;
  }

 private:
  /// The frame rate is measured over this time at least.
  static constexpr double kMinimumElapsedSeconds = 0.18;
  static constexpr double kFirstBoundarySeconds = 0.7;
  static constexpr double kRemainingFraction = 0.55;
  /// A task for a shorter segment would consist of its fixed costs.
  static constexpr double kLastBoundarySeconds = 0.04;

  double boundary_seconds_ = kFirstBoundarySeconds;  ///< From the next boundary to the end of the scan.
};

}  // namespace lockstep::ptycho
