// The live positions of one scan, and how their times compare with those of a series.
#pragma once

#include "ptycho/formats/messages/position_parser.h"
#include "ptycho/positions/arrival_clock.h"

namespace lockstep::ptycho {

/// The difference between the arrivals of a frame and its position that buffering in the sources explains.
inline constexpr double kArrivalToleranceSeconds = 1;

using AcquisitionId = Identifier<struct AcquisitionTag>;

/// Has at least one batch.
struct Acquisition {
  struct Batch {
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    TimeRange time;
  };

  std::vector<AcquisitionId> ids;  ///< One for each part that was received without an interruption.
  std::optional<uint64_t> series_number;
  std::vector<Batch> batches;             ///< With rising indices.
  std::vector<Translation> translations;  ///< Of all batches, without gaps. Empty once it is paired.
  bool may_continue_previous = false;     ///< No start or end message separates them.
  bool has_end_message = false;
  bool is_paired = false;

  uint64_t get_last_index() const { return batches.back().last_index; }
  TimeRange get_first_time() const { return batches.front().time; }
  TimeRange get_last_time() const { return batches.back().time; }

  void append_batch(const PositionEvent& event, TimeRange time);
  void append_part(const Acquisition& part);
  /// Returns the translations by frame index, with NaN for those that were lost.
  std::vector<Translation> get_translations_by_index() const;
};

/// What the arrival times say about whether the same triggers produced a series and an acquisition.
enum class TimeEvidence {
  kDisjoint,      ///< They did not, unless the network or a source has delayed one of them.
  kInconclusive,  ///< The times are too uncertain, or only some of them agree.
  kCoincident,    ///< The times agree, but one of the two arrived at once, as a delayed one also does.
  kConcurrent,    ///< The times agree, and both were in progress during the same interval.
};

TimeEvidence compare_times(const SeriesTiming& series, const Acquisition& acquisition);

}  // namespace lockstep::ptycho
