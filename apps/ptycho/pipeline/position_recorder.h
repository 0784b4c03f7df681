// Receives the live positions of a pipeline (docs/formats/stored-scan.md).
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "ptycho/pipeline/acquisition_log.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {

/// A source cannot repeat a position, so each acquisition is kept in a stream until its scan has stored it.
/// Thread-safe.
class PositionRecorder {
 public:
  using TranslationConsumer = std::function<Status(std::vector<Translation>)>;

  PositionRecorder(Client& client, const PipelineOptions& options) : client_(client), options_(options) {}

  /// Restores the acquisitions of a failed controller, then receives in the background.
  Status start_recording();
  /// Also deletes the acquisitions that belong to no scan.
  Status stop_recording();
  bool is_connected() const { return is_connected_; }
  void update_series(const SeriesExtent& series) { log_.update_series(series); }
  void remove_series(const std::string& scan_name) { log_.remove_series(scan_name); }

  /// Waits for the translations of `series` and calls `store_translations`, which must make them durable.
  Status transfer_translations(const SeriesExtent& series, const TranslationConsumer& store_translations);

 private:
  struct ReceivedEvent {
    AcquisitionId id;
    PositionEvent event;
    double time = 0;
  };

  std::string get_stream_prefix() const { return options_.name + "/positions/"; }
  std::string get_stream_name(AcquisitionId id) const { return fmt::format("{}{}", get_stream_prefix(), id); }
  Status restore_acquisition(AcquisitionId id);
  Status receive_events(PositionSource& source);
  void start_storing();
  Status store_event(AcquisitionId id, const PositionEvent& event, double time);
  void report_error(const Status& status);

  Client& client_;
  const PipelineOptions& options_;
  AcquisitionLog log_;
  std::atomic<bool> is_connected_ = false;

  std::mutex error_mutex_;
  Status last_error_;
  double last_error_time_ = 0;

  // Only the function of `storing_` uses these two.
  AcquisitionId writer_id_;
  std::unique_ptr<StreamWriter> writer_;
  // Only `thread_` uses these three.
  AcquisitionId last_id_;
  std::vector<ReceivedEvent> unstored_events_;
  std::future<void> storing_;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
