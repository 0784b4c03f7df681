// The series that one receiver has open.
#pragma once

#include <mutex>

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
  Status handle_frame(const SeriesId& id, uint64_t frame_index, ByteSpan record);
  Status handle_end(const SeriesId& id);
  void handle_malformed_message(const Status& error);
  /// Adds to the time for which the socket has delivered no frame of each series.
  void handle_elapsed_time(Duration duration);

  /// Stores new metadata, closes the writers of drained series and removes sealed ones.
  /// Once `state` is stopping, no handle_* call may follow.
  Result<ReceiverReport> update_series(const PipelineState& state);

 private:
  struct Series {
    /// Returns whether this receiver's frames end so long before `end_frame_index` that round-robin
    /// delivery must have left more in its connection (journal/series-coordination.md).
    bool is_stalled(uint64_t end_frame_index) const;

    std::optional<SeriesId> id;  ///< Empty while only other receivers have had its messages.
    SeriesReport report;
    bool has_started = false;  ///< A receiver of this socket has had its start message.
    std::unique_ptr<StreamWriter> writer;
    Duration idle_duration{};
    uint64_t frame_count = 0;
    uint64_t lowest_frame_index = UINT64_MAX;
    uint64_t highest_frame_index = 0;
    std::string pending_metadata_record;
    double pending_start_time = 0;
  };

  /// Returns the series with an open writer. Requires the lock.
  Result<Series*> open_series(const SeriesId& id);
  Status store_metadata(const std::string& scan_name);
  Status close_if_drained(const std::string& scan_name, const PipelineState& state);

  Client& client_;
  const PipelineOptions& options_;
  const uint32_t first_socket_receiver_index_;

  std::mutex mutex_;
  std::map<std::string, Series> series_;  ///< By scan name. Only update_series erases entries.
  ReceiverReport report_;                 ///< Without its series.
};

}  // namespace lockstep::ptycho
