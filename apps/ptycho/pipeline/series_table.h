// The series that one receiver has open.
#pragma once

#include <mutex>

#include "ptycho/pipeline/frame_writer.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

/// The thread that reads the socket calls the handle_* functions, which need the coordinator only to open a
/// series. Another thread calls the rest, so that a coordinator failover does not stall the socket.
class SeriesTable {
 public:
  /// `previous_report` is that of the receiver which this one replaces.
  SeriesTable(Client& client, const PipelineOptions& options, uint32_t receiver_index,
              const ReceiverReport& previous_report);

  Status handle_start(const SeriesId& id, const ScanMetadata& metadata);
  Status handle_frame(const SeriesId& id, FrameRecord frame, ArrivalClock& clock);
  Status handle_end(const SeriesId& id);
  void handle_malformed_message(const Status& error);
  /// Adds to the time for which the socket has delivered no frame of each series.
  void handle_elapsed_time(Duration duration);
  bool has_open_series();

  /// Returns whether a call of update_series may shorten the end of a scan.
  bool needs_update();
  /// Stores new metadata, closes the writers of drained series and removes sealed ones.
  /// Once `state` is stopping, no handle_* call may follow.
  Result<ReceiverReport> update_series(const PipelineState& state);

 private:
  struct Series {
    std::optional<SeriesId> id;  ///< Empty while only other receivers have had its messages.
    SeriesReport report;
    SeriesTiming timing;       ///< Newer than that of `report`.
    bool has_started = false;  ///< A receiver of this socket has had its start message.
    bool has_ended = false;    ///< A receiver of this socket has had its end message or a later start.
    std::unique_ptr<FrameWriter> writer;
    Duration idle_duration{};
    ConnectionTail tail;
    std::vector<uint64_t> unstored_frame_indices;  ///< Not yet in the description.
    std::string pending_metadata_record;
    double pending_start_time = 0;
  };

  /// Returns the series with an open writer. Requires the lock.
  Result<Series*> open_series(const SeriesId& id);
  /// Moves `frames` to the next generation if their scan is sealed. Requires the lock.
  Status append_frames(const SeriesId& id, std::deque<FrameRecord> frames);
  Status store_metadata(const std::string& scan_name);
  Status store_frame_indices(const std::string& scan_name, const PipelineState& state);
  Status close_writer(const std::string& scan_name);
  Status remove_sealed_series(const std::string& scan_name);
  Status close_if_drained(const std::string& scan_name, const PipelineState& state);

  Client& client_;
  const PipelineOptions& options_;
  const uint32_t socket_index_;

  std::mutex mutex_;
  std::map<std::string, Series> series_;  ///< By scan name. Only update_series erases entries.
  ReceiverReport report_;                 ///< Without its series.
};

}  // namespace lockstep::ptycho
