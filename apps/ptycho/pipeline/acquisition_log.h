// Pairs the acquisitions of a live position source with the series of a detector.
#pragma once

#include <deque>
#include <mutex>

#include "ptycho/formats/messages/position_parser.h"

namespace lockstep::ptycho {

/// The two streams share no identifier, so an acquisition belongs to the series that it overlaps in time.
/// Times are in seconds since the Unix epoch. Performs no I/O. Thread-safe.
class AcquisitionLog {
 public:
  void add_event(const PositionEvent& event, double time);

  /// Returns the translations of a series with `frame_count` frames, or nothing if they may still arrive. A
  /// lost translation is NaN. Returns kNotFound if no acquisition is left that overlaps the series.
  Result<std::optional<std::vector<Translation>>> claim_translations(double start_time, double end_time,
                                                                     uint64_t frame_count, double now);

 private:
  struct Acquisition {
    double first_data_time = 0;
    double last_data_time = 0;
    std::vector<Translation> translations;
    bool has_ended = false;
    bool is_claimed = false;
  };

  std::mutex mutex_;
  std::deque<Acquisition> acquisitions_;
};

}  // namespace lockstep::ptycho
