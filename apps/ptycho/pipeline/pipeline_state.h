// Stores the records of a pipeline's services as stream attributes (docs/formats/pipeline-protocol.md).
#pragma once

#include "ptycho/control/scan_status.h"
#include "ptycho/job/scan_result.h"
#include "ptycho/job/stored_scan.h"

namespace lockstep::ptycho {

struct PipelineState {
  JobId job_id;  ///< Of the latest services. 0 if the pipeline has no state.
  bool is_stopping = false;
  uint64_t controller_epoch = 0;  ///< Of the controller that started last.
  ControllerRecord controller;
  GatewayReports gateways;
  ArchiverRecord archiver;

  /// Returns kInvalidArgument if a gateway has discarded a message.
  Status check_messages() const;
  /// Returns why frames are not being stored, or else why a message was discarded, or an empty text.
  std::string get_error() const;
  bool is_reachable(GatewayId gateway_id) const;
  /// Returns what needs an operator's attention, such as a spool that is filling.
  std::vector<std::string> list_warnings() const;
};

/// A handle to the state of one pipeline, which must not outlive its Client.
class PipelineStore {
 public:
  PipelineStore(Client& client, const std::string& name)
      : client_(&client), name_(name), prefix_(name + "/control/") {}

  Result<PipelineState> read_state() const;
  /// Returns once the state has changed since the previous call, or after `timeout`. Not thread-safe.
  Result<PipelineState> wait_for_state(Duration timeout);

  /// Returns the user who has started the pipeline. Returns kNotFound if nobody has, and kPermissionDenied if
  /// the client may not read the pipeline.
  Result<std::string> read_owner() const;
  /// Makes the client's user the owner. Returns kAlreadyExists if the pipeline has another one.
  Status claim_name() const;
  Status set_job_id(JobId job_id) const;
  Status withdraw_stop_request() const;
  Status request_stop() const;
  /// Saves the first record of a controller. No earlier controller can save one afterwards.
  Status begin_epoch(uint64_t epoch, const ControllerRecord& record) const;
  /// Returns kAborted if a later controller has started.
  Status check_epoch(uint64_t epoch) const;
  /// Returns kAborted if the stored record precedes `acknowledged_save_number`, or changes during the call.
  Status save_record(uint64_t epoch, const ControllerRecord& record, uint64_t acknowledged_save_number) const;
  Status save_report(GatewayId gateway_id, const GatewayReport& report) const;
  Status save_archiver_record(const ArchiverRecord& record) const;
  Status delete_report(GatewayId gateway_id) const;
  /// Deletes everything but the scans and positions. The pipeline's job must have ended.
  Status delete_state() const;

 private:
  std::string get_controller_name(uint64_t epoch) const;
  std::string get_gateway_name(GatewayId gateway_id) const;
  Status merge_dataset(const DatasetInfo& dataset, PipelineState& state) const;

  Client* client_;
  std::string name_;
  std::string prefix_;
  DatasetCursor cursor_;
  std::map<std::string, DatasetInfo> watched_datasets_;
};

/// The prefix of the streams that record when each series number was used.
std::string get_series_index_prefix(std::string_view pipeline_name);

Result<ScanStatus> read_scan_status(Client& client, const std::string& scan_name);
/// Readers use the status with the highest `controller_epoch`.
Status write_scan_status(Client& client, const ScanStatus& status, uint64_t controller_epoch);
Status write_archive_status(Client& client, const std::string& scan_name, const ArchiveStatus& archive);
/// Returns the scans among `datasets`, oldest first.
Result<std::vector<ScanStatus>> convert_to_scan_statuses(Client& client, const std::string& pipeline_name,
                                                         std::span<const DatasetInfo> datasets);
/// Lists the scans whose name begins with "`pipeline_name`/`series_prefix`", oldest first.
Result<std::vector<ScanStatus>> list_scans(Client& client, const std::string& pipeline_name,
                                           std::string_view series_prefix = {});
/// Lists the scans with the identifier `series`. One of which `data delete` has left other datasets is sealed
/// and has no sources.
Result<std::vector<ScanStatus>> list_generations(Client& client, const std::string& pipeline_name,
                                                 const SeriesId& series);
/// Lists at most `scan_count` scans, which is positive, oldest first.
Result<std::vector<ScanStatus>> list_newest_scans(Client& client, const std::string& pipeline_name,
                                                  uint32_t scan_count);
/// Requires a scan that has a job.
Result<SubmittedScan> read_submitted_scan(Client& client, const ScanStatus& status);
/// Reads the result that is saved with the scan. It has no attempt count and no times.
Result<ScanResult> read_saved_result(Client& client, const ScanStatus& status);
/// Returns whether a later version of the scan may replace `result`, and adds that to its warnings.
bool mark_if_provisional(const ScanStatus& status, ScanResult& result);
FrameCounts count_frames(const FrameAccounting& frames);
/// Returns false for a job that has ended or does not exist.
Result<bool> is_job_active(Client& client, JobId job_id);
/// Seals the scan if its pipeline's job has ended without doing so.
Status seal_abandoned_scan(Client& client, const std::string& scan_name);

}  // namespace lockstep::ptycho
