// Collects the acquisitions of a live position source and the series of a detector, and pairs them.
#pragma once

#include <map>
#include <mutex>

#include "ptycho/positions/pairing.h"

namespace lockstep::ptycho {

struct PositionClaim {
  Status status;                          ///< Says why the series has no positions.
  std::vector<Translation> translations;  ///< By frame index. A lost translation is NaN.
  /// The parts of the series' acquisition. After an error, those of the nearest unpaired acquisitions.
  std::vector<AcquisitionId> acquisition_ids;
};

/// Times are in seconds since the Unix epoch. Performs no I/O. Thread-safe.
class AcquisitionLog {
 public:
  /// The log forgets older acquisitions, and older series once they are decided.
  static constexpr size_t kCapacity = 256;

  /// Returns the part of an unpaired acquisition to which `event` belongs, if any. A new part gets `new_id`.
  std::optional<AcquisitionId> add_event(const PositionEvent& event, TimeRange time, AcquisitionId new_id);
  /// Records that events may be missing before the next one.
  void add_interruption();
  /// Records that the source has sent a message that could not be used.
  void add_source_error();

  /// Adds what a receiver published at `report_time` on its own clock. `now` bounds the error of that clock.
  void update_series(const std::string& scan_name, uint64_t series_number, uint32_t receiver_index,
                     const SeriesTiming& timing, double report_time, double now);
  /// Returns the final timing, which restore_series accepts.
  SeriesTiming end_series(const std::string& scan_name);
  void restore_series(const std::string& scan_name, const LiveSeries& series);
  /// Records that the series will claim no translations, unless it already has.
  void abandon_series(const std::string& scan_name);

  /// Returns nothing while later events can change the result. The series must have ended, and the log
  /// must have every event that arrived before `now`.
  std::optional<PositionClaim> claim_translations(const std::string& scan_name, uint64_t frame_count,
                                                  double now);

 private:
  struct ReceiverTiming {
    SeriesTiming timing;
    double minimum_report_delay = 0;
  };

  bool continues_last_part(const PositionEvent& event, TimeRange time) const;
  void join_parts();
  void retire_series(const std::string& scan_name, SeriesState state);

  std::mutex mutex_;
  PairingHistory history_;
  bool follows_start_or_end_ = true;
  bool is_interrupted_ = false;
  /// By the scan name of each open series, and by receiver index.
  std::map<std::string, std::map<uint32_t, ReceiverTiming>> receiver_timings_;
};

}  // namespace lockstep::ptycho
