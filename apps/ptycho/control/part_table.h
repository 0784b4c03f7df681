// Divides the records of a spool into parts, and tracks each part until the cluster has it.
#pragma once

#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

/// The time after which a connection has delivered what was sent before a message on another connection.
/// A message that takes longer gives its scan a new version.
inline constexpr double kTransitSeconds = 0.2;

struct RecordSummary {
  enum class Kind { kStart, kData, kEnd, kOther };

  uint64_t sequence_number = 0;
  Kind kind = Kind::kOther;
  double arrival_time = 0;
  std::optional<SeriesId> series;
  uint64_t announced_frame_count = 0;  ///< Of kStart.
  uint64_t first_index = 0;            ///< Of kData.
  uint64_t end_index = 0;              ///< Of kData.
  std::string_view frame_bytes;        ///< The pixels of a frame; see PartTable::needs_frame_bytes.
};

enum class SpoolContent { kFrames, kPositions };

/// Not thread-safe.
class PartTable {
 public:
  static constexpr size_t kMaximumPartCount = 32;

  /// `published` is the last report about the spool that the cluster has.
  PartTable(SpoolContent content, const SpoolReport& published)
      : content_(content), report_(published), published_sequence_number_(published.end_sequence_number) {
    if (const Part* part = find_open_part()) extend_open_series(*part);
  }

  const SpoolReport& get_report() const { return report_; }
  const Part* find_part(PartId id) const;

  /// Returns whether `record` would be one of the first two frames of its part.
  bool needs_frame_bytes(const RecordSummary& record);
  /// Adds the next record. Returns false if it must be added again after the release of a part.
  bool add_record(const RecordSummary& record);
  /// States that every message that arrived before `time` has been added.
  void advance_time(double time);
  /// States that the capture has stopped and that every message has been added.
  void interrupt_part() { end_part(PartEnd::kInterrupted); }

  void set_routes(Routes routes);
  /// Returns the stream to which the part must be uploaded now, or an empty name.
  std::string get_upload_stream(PartId id) const;
  void handle_start_stored(PartId id);
  void handle_acknowledgement(PartId id, uint64_t end_sequence_number);
  /// States that the spool lacks a record of the part that the cluster may not have.
  void handle_record_lost(PartId id);
  void handle_part_stored(PartId id);
  void handle_report_published(const SpoolReport& report);

  /// Returns the first record of the part that the cluster may lack.
  uint64_t get_acknowledged_sequence_number(PartId id) const;
  /// The spool needs no record below the result, even after a restart.
  uint64_t get_release_sequence_number() const;
  /// Returns whether a series that began by `time` may still get messages.
  bool is_series_in_progress(double time, double idle_timeout_seconds) const;

 private:
  /// Unlike a part, it lasts beyond an interruption.
  struct OpenSeries {
    SeriesId series;
    PartId part_id;  ///< Of its latest part.
    double start_time = 0;
    double end_time = 0;
  };

  void extend_open_series(const Part& part);
  /// Returns kOpen if `record` continues `part`.
  PartEnd find_boundary(const Part& part, const RecordSummary& record) const;
  Part* find_open_part();
  void end_part(PartEnd end);

  SpoolContent content_;
  SpoolReport report_;
  uint64_t published_sequence_number_;
  Routes routes_;
  std::map<PartId, uint64_t> acknowledged_sequence_numbers_;
  /// For each part with lost records that no published report shows, its acknowledged number at the loss.
  std::map<PartId, uint64_t> unpublished_losses_;
  std::optional<OpenSeries> open_series_;
};

}  // namespace lockstep::ptycho
