// Receives the live positions of a pipeline (docs/formats/stored-scan.md).
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/positions/acquisition_log.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {

/// A source cannot repeat a position, so each acquisition is kept in a stream until a scan has stored it.
/// Thread-safe.
class PositionRecorder {
 public:
  using TranslationConsumer = std::function<Status(std::vector<Translation>)>;

  PositionRecorder(Client& client, const PipelineOptions& options) : client_(client), options_(options) {}

  /// Restores what a failed controller knew about `scans` and acquisitions, then receives in the background.
  Status start_recording(const std::vector<ScanStatus>& scans);
  /// Returns once every position that belongs to no scan is durable.
  void stop_recording();
  bool is_connected() const { return is_connected_; }

  /// Must be called soon after each change of the receivers' reports.
  void update_series(const std::string& scan_name, const PipelineState& state);
  SeriesTiming end_series(const std::string& scan_name) { return log_.end_series(scan_name); }
  void abandon_series(const std::string& scan_name) { log_.abandon_series(scan_name); }

  /// Waits for the translations of a series that has ended, and calls `store_translations`, which must make
  /// them durable. Returns kFailedPrecondition if they cannot be identified. `frame_count` is 0 if unknown.
  Status transfer_translations(const std::string& scan_name, uint64_t frame_count,
                               const TranslationConsumer& store_translations);

 private:
  std::string get_stream_prefix() const { return options_.name + "/positions/"; }
  std::string get_stream_name(AcquisitionId id) const { return fmt::format("{}{}", get_stream_prefix(), id); }
  Status restore_history(const std::vector<ScanStatus>& scans, bool is_restart);
  Status restore_acquisition(AcquisitionId id);
  void receive_events(PositionSource& source, ArrivalClock& clock);
  void run_operations();
  Status store_record(AcquisitionId id, const std::string& record);
  Status close_stream();
  Status describe_failure(const std::string& scan_name, const PositionClaim& claim);
  void report_error(const Status& status);

  Client& client_;
  const PipelineOptions& options_;
  AcquisitionLog log_;
  std::atomic<bool> is_connected_ = false;
  std::atomic<double> read_time_ = 0;  ///< The log has every event that arrived before it.

  std::mutex error_mutex_;
  Status last_error_;  ///< Since the last series that got its positions.
  /// Also held between a change of the log and its operation, so that no record follows a stream's deletion.
  std::mutex operation_mutex_;
  std::vector<std::function<Status()>> operations_;

  // Only run_operations uses these two.
  AcquisitionId writer_id_;
  std::unique_ptr<StreamWriter> writer_;
  // Only `thread_` uses these three.
  AcquisitionId last_id_;
  bool may_have_queue_ = false;  ///< The source keeps messages while this recorder is disconnected.
  std::future<void> storing_;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
