// What the services of a pipeline tell each other through stream attributes (docs/formats/stored-scan.md).
#pragma once

#include <set>

#include "ptycho/formats/messages/detector_message.h"
#include "ptycho/job/scan_result.h"
#include "ptycho/job/stored_scan.h"
#include "ptycho/pipeline/stall_detection.h"
#include "ptycho/positions/arrival_clock.h"

namespace lockstep::ptycho {

/// One receiver's view of an unsealed scan. Times are in seconds since the Unix epoch, or 0.
struct SeriesReport {
  double start_time = 0;            ///< It received the start message, whose metadata is now stored.
  double end_time = 0;              ///< It received the end message.
  bool is_superseded = false;       ///< It received the start message of a later series.
  bool is_repeated = false;         ///< A later series on its socket has the same identifier.
  bool is_drained = false;          ///< The series has ended on its socket, and all its frames are durable.
  ConnectionTail tail;              ///< Set only while it is drained.
  bool has_stored_indices = false;  ///< The description lists all its frames.
  SeriesTiming timing;              ///< Set only with live positions.
  double timing_report_time = 0;    ///< Lets the controller compare the two clocks.

  friend bool operator==(const SeriesReport&, const SeriesReport&) = default;
};

struct ReceiverReport {
  bool has_stopped = false;
  uint32_t restart_count = 0;  ///< The number of failed predecessors with this instance index.
  uint64_t malformed_message_count = 0;
  std::string malformed_message_error;         ///< Of the latest one.
  std::map<std::string, SeriesReport> series;  ///< By scan name.

  friend bool operator==(const ReceiverReport&, const ReceiverReport&) = default;
};

struct PipelineState {
  JobId job_id;                ///< Of the services.
  uint64_t controller_id = 0;  ///< A random number of the controller that started last.
  bool is_controller_ready = false;
  bool is_stopping = false;
  std::map<uint32_t, ReceiverReport> receivers;  ///< By instance index.

  /// Returns the names that any receiver reports.
  std::set<std::string> list_open_scans() const;
  /// Combines the reports of the receivers from `first_index` to before `end_index`: the latest times, and
  /// whether all are drained and have stored their indices.
  SeriesReport combine_reports(const std::string& scan_name, uint32_t first_index, uint32_t end_index) const;
  /// Omits the receivers that do not report the scan.
  SocketTails list_tails(const std::string& scan_name, uint32_t receivers_per_socket) const;
  /// Returns kInvalidArgument if a receiver has discarded a message.
  Status check_messages() const;
  uint32_t count_receiver_restarts() const;
};

/// A handle to the state of one pipeline, which must not outlive its Client.
class PipelineStore {
 public:
  PipelineStore(Client& client, std::string name) : client_(&client), name_(std::move(name)) {}

  Result<PipelineState> read_state() const;
  Status set_job_id(JobId job_id) const;
  Status set_controller_id(uint64_t controller_id) const;
  Status set_controller_ready() const;
  Status set_receiver_report(uint32_t receiver_index, const ReceiverReport& report) const;
  Status request_stop() const;

 private:
  Client* client_;
  std::string name_;
};

/// The attributes of a scan that a pipeline has received.
struct ScanStatus {
  std::string name;
  JobId job_id;  ///< 0 until the job is submitted.
  double end_time = 0;
  double seal_time = 0;
  std::string error;
  std::string warning;  ///< Says that frames which the detector sent may be absent from a result.
  /// All receivers drained the scan before any of them was restarted.
  bool is_drained_without_restart = false;
  SeriesTiming timing;  ///< Set at the seal, and only with live positions.
  bool has_live_positions = false;
  int64_t position_file_time = 0;  ///< Identifies the version of the series' own position file.
  bool is_queued = false;          ///< At the seal, earlier scans still needed the solver.
  bool is_finished = false;        ///< The controller has nothing more to do.
  uint64_t frame_count = 0;        ///< Including duplicates. Not stored.
  uint64_t size_bytes = 0;         ///< Of one replica. Not stored.
  double creation_time = 0;        ///< Not stored.
  bool is_sealed = false;          ///< Not stored.

  /// Returns whether the controller has tried to reconstruct the scan.
  bool is_selected() const { return job_id != JobId() || !error.empty(); }
};

Result<ScanStatus> read_scan_status(Client& client, const std::string& scan_name);
Status write_scan_status(Client& client, const ScanStatus& status);
/// Oldest first.
Result<std::vector<ScanStatus>> list_scans(Client& client, const std::string& pipeline_name);
/// Requires a scan that has a job.
Result<SubmittedScan> read_submitted_scan(Client& client, const ScanStatus& status);

/// `generation` counts from 1, and distinguishes the series of a detector that repeats an identifier.
std::string make_scan_name(std::string_view pipeline_name, const SeriesId& series, uint32_t generation);
std::string_view get_series_number(std::string_view scan_name);
bool is_first_generation(std::string_view scan_name);

}  // namespace lockstep::ptycho
