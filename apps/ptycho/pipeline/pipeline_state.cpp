#include "ptycho/pipeline/pipeline_state.h"

#include "ptycho/control/record_encoding.h"

namespace lockstep::ptycho {
namespace {

constexpr char kCommandName[] = "command";
constexpr std::string_view kControllerPrefix = "controller-";
constexpr std::string_view kGatewayPrefix = "gateway-";
constexpr char kArchiverName[] = "archiver";
constexpr char kArchiveKey[] = "archive/1";
constexpr char kRecordKey[] = "record/1";
constexpr char kFirstStatusKey[] = "status/1";
constexpr std::string_view kStatusKeyPrefix = "status/2/";

uint64_t parse_hexadecimal(std::string_view text) {
  return std::strtoull(std::string(text).c_str(), nullptr, 16);
}

Status create_or_replace_record(Client& client, const std::string& name, const std::string& text) {
  Status status = client.set_stream_attribute(name, kRecordKey, text);
  if (status.code() != ErrorCode::kNotFound) return status;
  return client.create_stream(name, {.attributes = {{kRecordKey, text}}});
}

void copy_stream_fields(const DatasetInfo& stream, ScanStatus& status) {
  status.frame_count = std::max(status.frame_count, stream.record_count);
  status.size_bytes = std::max(status.size_bytes, stream.size_bytes);
  status.creation_time = stream.creation_time;
  status.age_seconds = stream.age_seconds;
  status.is_sealed = stream.is_sealed && stream.name == status.get_stream_name();
}

Result<ScanStatus> convert_to_scan_status(Client& client, const DatasetInfo& stream) {
  Result<ScanStatus> status = ScanStatus();
  for (const auto& [key, text] : stream.attributes) {
    if (key == kFirstStatusKey || key.starts_with(kStatusKeyPrefix))
      status = decode_control_record<ScanStatus>(text);
  }
  LOCKSTEP_RETURN_IF_ERROR(status.status().with_context("the status of " + stream.name));
  status->name = stream.name;
  if (const auto archive = stream.attributes.find(kArchiveKey); archive != stream.attributes.end()) {
    LOCKSTEP_ASSIGN_OR_RETURN(status->archive, decode_control_record<ArchiveStatus>(archive->second));
  }
  if (status->start_time == 0) status->start_time = stream.creation_time;
  copy_stream_fields(stream, *status);
  if (status->version == 1) return status;
  const Result<DatasetInfo> version = client.get_dataset(status->get_stream_name());
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(version.status()));
  if (version.ok()) copy_stream_fields(*version, *status);
  return status;
}

}  // namespace

Result<std::vector<ScanStatus>> convert_to_scan_statuses(Client& client, const std::string& pipeline_name,
                                                         std::span<const DatasetInfo> datasets) {
  std::vector<ScanStatus> scans;
  for (const DatasetInfo& dataset : datasets) {
    if (dataset.name.rfind('/') != pipeline_name.size()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(scans.emplace_back(), convert_to_scan_status(client, dataset));
  }
  // The messages of one read from a socket have the same arrival time.
  std::ranges::stable_sort(scans, {}, [](const ScanStatus& scan) {
    return std::pair(scan.start_time,
                     scan.sources.empty() ? 0 : scan.sources.begin()->second.first_sequence_number);
  });
  return scans;
}

Status PipelineState::check_messages() const {
  uint64_t message_count = 0;
  std::string error;
  for (const auto& [id, gateway] : gateways) {
    message_count += gateway.malformed_message_count;
    if (error.empty()) error = gateway.malformed_message_error;
  }
  if (message_count == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} malformed detector message{}: {}", message_count,
                    message_count == 1 ? "" : "s", error);
}

std::string PipelineState::get_error() const {
  if (!controller.error.empty()) return controller.error;
  for (const auto& [id, gateway] : gateways) {
    if (!gateway.forwarding_error.empty() && is_reachable(id))
      return fmt::format("the gateway on worker {} keeps frames in its spool: {}", gateway.worker_id,
                         gateway.forwarding_error);
  }
  return check_messages().message();
}

bool PipelineState::is_reachable(GatewayId gateway_id) const {
  return std::ranges::count(controller.unreachable_gateway_ids, gateway_id) == 0;
}

std::vector<std::string> PipelineState::list_warnings() const {
  std::vector<std::string> warnings;
  for (const auto& [id, gateway] : gateways) {
    const std::string subject = fmt::format("the gateway on worker {}", gateway.worker_id);
    if (!is_reachable(id) && (gateway.may_hold_messages() || is_stopping))
      warnings.push_back(subject + " is unreachable, and its spool may hold frames");
    for (const std::string& warning : gateway.warnings)
      warnings.push_back(fmt::format("{}: {}", subject, warning));
  }
  if (!controller.warning.empty()) warnings.push_back(controller.warning);
  if (!archiver.warning.empty()) warnings.push_back(archiver.warning);
  return warnings;
}

std::string PipelineStore::get_controller_name(uint64_t epoch) const {
  return fmt::format("{}{}{:016x}", prefix_, kControllerPrefix, epoch);
}

std::string PipelineStore::get_gateway_name(GatewayId gateway_id) const {
  return fmt::format("{}{}{:016x}", prefix_, kGatewayPrefix, gateway_id);
}

Status PipelineStore::merge_dataset(const DatasetInfo& dataset, PipelineState& state) const {
  const std::string_view name = std::string_view(dataset.name).substr(prefix_.size());
  const auto attribute = dataset.attributes.find(kRecordKey);
  if (attribute == dataset.attributes.end()) return {};
  const std::string& text = attribute->second;
  if (name == kCommandName) {
    state.is_stopping = dataset.is_sealed;
    state.job_id = std::max(state.job_id, JobId{parse_hexadecimal(text)});
  } else if (name == kArchiverName) {
    LOCKSTEP_ASSIGN_OR_RETURN(state.archiver, decode_control_record<ArchiverRecord>(text));
  } else if (name.starts_with(kGatewayPrefix)) {
    const GatewayId id = parse_hexadecimal(name.substr(kGatewayPrefix.size()));
    LOCKSTEP_ASSIGN_OR_RETURN(state.gateways[id], decode_control_record<GatewayReport>(text));
  } else if (name.starts_with(kControllerPrefix)) {
    // The datasets come in the order of their names, which is that of the epochs.
    state.controller_epoch = parse_hexadecimal(name.substr(kControllerPrefix.size()));
    LOCKSTEP_ASSIGN_OR_RETURN(state.controller, decode_control_record<ControllerRecord>(text));
    state.job_id = std::max(state.job_id, state.controller.job_id);
  }
  return {};
}

Result<PipelineState> PipelineStore::read_state() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets, client_->list_datasets(prefix_));
  PipelineState state;
  for (const DatasetInfo& dataset : datasets)
    LOCKSTEP_RETURN_IF_ERROR(merge_dataset(dataset, state).with_context(dataset.name));
  return state;
}

Result<PipelineState> PipelineStore::wait_for_state(Duration timeout) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetChanges changes,
                            client_->wait_for_dataset_changes(prefix_, cursor_, timeout));
  cursor_ = changes.next_cursor;
  if (changes.is_full_listing) watched_datasets_.clear();
  for (const std::string& name : changes.deleted_names) watched_datasets_.erase(name);
  for (const DatasetInfo& dataset : changes.datasets) watched_datasets_[dataset.name] = dataset;
  PipelineState state;
  for (const auto& [name, dataset] : watched_datasets_)
    LOCKSTEP_RETURN_IF_ERROR(merge_dataset(dataset, state).with_context(name));
  return state;
}

Result<std::string> PipelineStore::read_owner() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo command, client_->get_dataset(prefix_ + kCommandName));
  return command.user;
}

Status PipelineStore::claim_name() const {
  return client_->create_stream(prefix_ + kCommandName, {.attributes = {{kRecordKey, "0"}}});
}

Status PipelineStore::set_job_id(JobId job_id) const {
  return create_or_replace_record(*client_, prefix_ + kCommandName, fmt::format("{:x}", job_id.value));
}

Status PipelineStore::withdraw_stop_request() const {
  return client_->delete_dataset(prefix_ + kCommandName);
}

Status PipelineStore::request_stop() const {
  LOCKSTEP_RETURN_IF_ERROR(claim_name());
  return client_->seal_stream(prefix_ + kCommandName);
}

Status PipelineStore::begin_epoch(uint64_t epoch, const ControllerRecord& record) const {
  const std::string name = get_controller_name(epoch);
  LOCKSTEP_RETURN_IF_ERROR(
      client_->create_stream(name, {.attributes = {{kRecordKey, encode_control_record(record)}}}));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto datasets,
                            client_->list_datasets(prefix_ + std::string(kControllerPrefix)));
  for (const DatasetInfo& dataset : datasets) {
    if (dataset.name < name)
      LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(client_->delete_dataset(dataset.name)));
  }
  return {};
}

Status PipelineStore::check_epoch(uint64_t epoch) const {
  const Status status = client_->get_dataset(get_controller_name(epoch)).status();
  return status.code() == ErrorCode::kNotFound ? Status(ErrorCode::kAborted, "another controller has started")
                                               : status;
}

Status PipelineStore::save_record(uint64_t epoch, const ControllerRecord& record,
                                  uint64_t acknowledged_save_number) const {
  LOCKSTEP_ASSIGN_OR_RETURN(DatasetInfo stream, client_->get_dataset(get_controller_name(epoch)));
  const std::string& stored_text = stream.attributes[kRecordKey];
  LOCKSTEP_ASSIGN_OR_RETURN(const auto stored, decode_control_record<ControllerRecord>(stored_text));
  if (stored.save_number < acknowledged_save_number)
    return make_error(ErrorCode::kAborted, "{} was rolled back to save_number {}", stream.name,
                      stored.save_number);
  // The client repeats this request through an outage, which can end with a restore.
  return client_->set_stream_attribute(stream.name, kRecordKey, encode_control_record(record), stored_text);
}

Status PipelineStore::save_report(GatewayId gateway_id, const GatewayReport& report) const {
  return create_or_replace_record(*client_, get_gateway_name(gateway_id), encode_control_record(report));
}

Status PipelineStore::save_archiver_record(const ArchiverRecord& record) const {
  return create_or_replace_record(*client_, prefix_ + kArchiverName, encode_control_record(record));
}

Status PipelineStore::delete_report(GatewayId gateway_id) const {
  return ignore_not_found(client_->delete_dataset(get_gateway_name(gateway_id)));
}

Status PipelineStore::delete_state() const {
  LOCKSTEP_RETURN_IF_ERROR(delete_datasets_with_prefix(*client_, get_series_index_prefix(name_)));
  return delete_datasets_with_prefix(*client_, prefix_);
}

std::string get_series_index_prefix(std::string_view pipeline_name) {
  return fmt::format("{}/series-numbers/", pipeline_name);
}

Result<ScanStatus> read_scan_status(Client& client, const std::string& scan_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client.get_dataset(scan_name));
  return convert_to_scan_status(client, stream);
}

Status write_scan_status(Client& client, const ScanStatus& status, uint64_t controller_epoch) {
  return client.set_stream_attribute(status.name,
                                     fmt::format("{}{:016x}", kStatusKeyPrefix, controller_epoch),
                                     encode_control_record(status));
}

Status write_archive_status(Client& client, const std::string& scan_name, const ArchiveStatus& archive) {
  return client.set_stream_attribute(scan_name, kArchiveKey, encode_control_record(archive));
}

Result<std::vector<ScanStatus>> list_scans(Client& client, const std::string& pipeline_name,
                                           std::string_view series_prefix) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets,
                            client.list_datasets(fmt::format("{}/{}", pipeline_name, series_prefix)));
  return convert_to_scan_statuses(client, pipeline_name, datasets);
}

Result<std::vector<ScanStatus>> list_generations(Client& client, const std::string& pipeline_name,
                                                 const SeriesId& series) {
  const std::string first_name = make_scan_name(pipeline_name, series, 1);
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<DatasetInfo> datasets, client.list_datasets(first_name + "_"));
  const Result<DatasetInfo> first = client.get_dataset(first_name);
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(first.status()));
  if (first.ok()) datasets.push_back(*first);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto below_first, client.list_datasets(first_name + "/"));
  datasets.insert(datasets.end(), below_first.begin(), below_first.end());
  LOCKSTEP_ASSIGN_OR_RETURN(auto scans, convert_to_scan_statuses(client, pipeline_name, datasets));
  for (const DatasetInfo& dataset : datasets) {
    const std::string name = dataset.name.substr(0, dataset.name.find('/', first_name.size()));
    if (std::ranges::count(scans, name, &ScanStatus::name) == 0)
      scans.push_back({.name = name, .is_sealed = true});
  }
  return scans;
}

Result<std::vector<ScanStatus>> list_newest_scans(Client& client, const std::string& pipeline_name,
                                                  uint32_t scan_count) {
  // A scan normally has three datasets.
  for (uint32_t dataset_count = 4 * scan_count;; dataset_count *= 2) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto datasets, client.list_datasets(pipeline_name + "/", dataset_count));
    LOCKSTEP_ASSIGN_OR_RETURN(auto scans, convert_to_scan_statuses(client, pipeline_name, datasets));
    if (scans.size() > scan_count) scans.erase(scans.begin(), scans.end() - scan_count);
    if (scans.size() == scan_count || datasets.size() < dataset_count) return scans;
  }
}

Result<SubmittedScan> read_submitted_scan(Client& client, const ScanStatus& status) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description,
                            StoredScan(client, status.get_stream_name()).read_description());
  if (!description.geometry) {
    return make_error(ErrorCode::kNotFound, "no pipeline has reconstructed the scan {}",
                      status.get_stream_name());
  }
  return SubmittedScan{.source = status.name,
                       .series = description.metadata.series.value_or(status.series),
                       .job_id = status.job_id,
                       .geometry = *description.geometry,
                       .expected_frame_count = description.get_frame_count(),
                       .end_time = status.end_time,
                       .seal_time = status.seal_time,
                       .warnings = status.warnings,
                       .is_queued = status.is_queued,
                       .user_metadata = description.metadata.user_metadata,
                       .settings = description.settings};
}

Result<ScanResult> read_saved_result(Client& client, const ScanStatus& status) {
  ScanResult result;
  LOCKSTEP_ASSIGN_OR_RETURN(result.scan, read_submitted_scan(client, status));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto reader, client.open_dataset(StoredScan(client, status.get_stream_name()).get_result_name()));
  LOCKSTEP_ASSIGN_OR_RETURN(result.solution, read_solver_result(*reader, result.scan.expected_frame_count));
  result.warnings = collect_warnings(result.scan, result.solution);
  return result;
}

bool mark_if_provisional(const ScanStatus& status, ScanResult& result) {
  const bool is_outdated = status.job_id != result.scan.job_id;
  const FrameAccounting& frames = result.solution.frame_accounting;
  if (const size_t late_count = result.solution.count_late_frames(); late_count > 0) {
    result.warnings.push_back(
        fmt::format("the result is provisional: {} frames arrived after the window had passed them, so the "
                    "scan is solved again",
                    late_count));
    return true;
  }
  if (!(status.is_provisional || is_outdated) ||
      (frames.missing_indices.empty() && !frames.rejected_indices.contains("no_position")))
    return false;
  result.warnings.push_back(
      fmt::format("the result is provisional: a gateway may hold the missing {}, and the scan is solved "
                  "again if they arrive",
                  frames.missing_indices.empty() ? "positions" : "frames"));
  return true;
}

FrameCounts count_frames(const FrameAccounting& frames) {
  FrameCounts counts{frames.expected_count, frames.used_count, frames.missing_indices.size(),
                     frames.duplicate_count};
  for (const auto& [reason, indices] : frames.rejected_indices)
    counts.rejected_by_reason[reason] = indices.size();
  return counts;
}

Result<bool> is_job_active(Client& client, JobId job_id) {
  if (job_id == JobId()) return false;
  const Result<JobInfo> job = client.wait_for_job(job_id, Duration());
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(job.status()));
  return job.ok() && !job->has_ended();
}

Status seal_abandoned_scan(Client& client, const std::string& scan_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client.get_dataset(scan_name));
  if (stream.is_sealed) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state,
                            PipelineStore(client, scan_name.substr(0, scan_name.find('/'))).read_state());
  if (state.job_id == JobId()) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_active, is_job_active(client, state.job_id));
  return is_active ? Status() : client.seal_stream(scan_name);
}

}  // namespace lockstep::ptycho
