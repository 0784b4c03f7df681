// Pairs the acquisitions of a live position source with the series of a detector (journal/live-positions.md).
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "ptycho/formats/messages/position_parser.h"

namespace lockstep::ptycho {

/// Times are in seconds since the Unix epoch.
struct SeriesExtent {
  double start_time = 0;
  double end_time = 0;       ///< 0 while the series is open.
  uint64_t frame_count = 0;  ///< 0 if unknown.
  std::string scan_name;
  bool has_start_message = true;  ///< If false, the series gets only a concurrent acquisition.
  bool has_end_message = true;    ///< If false, `end_time` is only an upper bound.
  uint64_t series_number = 0;
};

using AcquisitionId = Identifier<struct AcquisitionTag>;

struct PositionClaim {
  std::vector<Translation> translations;  ///< By frame index. A lost translation is NaN.
  std::vector<AcquisitionId> acquisition_ids;
};

/// The two streams share no identifier, so an acquisition belongs to the series that it overlaps in time.
/// Performs no I/O. Thread-safe.
class AcquisitionLog {
 public:
  /// Returns the acquisition to which the data of `event` was added, if any. A new one gets `new_id`.
  std::optional<AcquisitionId> add_event(const PositionEvent& event, double time, AcquisitionId new_id);

  /// Removes the oldest acquisition if there are too many.
  std::optional<AcquisitionId> evict_acquisition();

  /// Until `series` claims translations, no other series gets an acquisition that is closer to it.
  void update_series(const SeriesExtent& series);
  void remove_series(const std::string& scan_name);

  /// Returns nothing if translations of `series` may still arrive, and kNotFound if no acquisition is left
  /// that overlaps it.
  Result<std::optional<PositionClaim>> claim_translations(const SeriesExtent& series, double now);

 private:
  struct Acquisition {
    AcquisitionId id;
    uint64_t first_frame_index = 0;
    double first_data_time = 0;
    double last_data_time = 0;
    std::vector<Translation> translations;  ///< From frame 0.
    bool has_ended = false;
    bool is_claimed = false;

    bool begins_during(const SeriesExtent& series) const;
    /// Negative for a gap.
    double get_overlap_seconds(double start_time, double end_time) const {
      return std::min(end_time, last_data_time) - std::max(start_time, first_data_time);
    }
  };
  using Iterator = std::deque<Acquisition>::iterator;

  bool continues_last_acquisition(const PositionEvent& event, double time) const;
  const SeriesExtent* find_closer_series(const Acquisition& acquisition, const SeriesExtent& series,
                                         double now) const;
  Iterator find_by_order(const SeriesExtent& series);
  std::optional<Iterator> find_by_time(const SeriesExtent& series, double now);
  std::pair<Iterator, Iterator> find_parts(Iterator part, const SeriesExtent& series);

  std::mutex mutex_;
  std::deque<Acquisition> acquisitions_;
  std::map<std::string, SeriesExtent> unpaired_series_;  ///< By scan name.
  std::optional<std::pair<SeriesExtent, AcquisitionId>> last_pair_;
};

}  // namespace lockstep::ptycho
