#include "ptycho/pipeline/pipeline_state.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace lockstep::ptycho {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConnectionTail, ordinals, is_empty)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeRange, earliest, latest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeriesTiming, first_frame_index, last_frame_index, first_frame_time,
                                   last_frame_time, follows_idle_socket)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeriesReport, start_time, end_time, is_superseded, is_repeated, is_drained,
                                   tail, has_stored_indices, timing, timing_report_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReceiverReport, has_stopped, restart_count,
                                                malformed_message_count, malformed_message_error, series)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScanStatus, job_id.value, end_time, seal_time, error, warning,
                                                is_drained_without_restart, timing, has_live_positions,
                                                position_file_time, is_queued, is_finished)

namespace {

constexpr char kJobIdKey[] = "job_id";
constexpr char kControllerIdKey[] = "controller_id";
constexpr char kControllerKey[] = "is_controller_ready";
constexpr std::string_view kReceiverKeyPrefix = "receiver/";
constexpr char kScanStatusKey[] = "status/1";
constexpr size_t kMaximumUniqueIdLength = 64;

Status write_attribute(Client& client, std::string_view stream_name, std::string_view key,
                       const nlohmann::json& value) {
  return client.set_stream_attribute(stream_name, key,
                                     value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
}

/// Leaves `value` unchanged if the attribute is absent.
template <typename Value>
Status read_attribute(const DatasetInfo& stream, const std::string& key, Value& value) {
  const auto entry = stream.attributes.find(key);
  try {
    if (entry != stream.attributes.end()) nlohmann::json::parse(entry->second).get_to(value);
    return {};
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kDataLoss, "attribute {} of stream {}: {}", key, stream.name, error.what());
  }
}

Result<ScanStatus> convert_to_scan_status(const DatasetInfo& stream) {
  ScanStatus status{.name = stream.name,
                    .frame_count = stream.record_count,
                    .size_bytes = stream.size_bytes,
                    .creation_time = stream.creation_time,
                    .is_sealed = stream.is_sealed};
  LOCKSTEP_RETURN_IF_ERROR(read_attribute(stream, kScanStatusKey, status));
  return status;
}

}  // namespace

std::set<std::string> PipelineState::list_open_scans() const {
  std::set<std::string> scan_names;
  for (const auto& [index, receiver] : receivers) {
    for (const auto& [name, report] : receiver.series) scan_names.insert(name);
  }
  return scan_names;
}

SeriesReport PipelineState::combine_reports(const std::string& scan_name, uint32_t first_index,
                                            uint32_t end_index) const {
  SeriesReport combined{.has_stored_indices = true};
  uint32_t drained_count = 0;
  for (const auto& [index, receiver] : receivers) {
    if (index < first_index || index >= end_index) continue;
    const auto entry = receiver.series.find(scan_name);
    const SeriesReport report = entry == receiver.series.end() ? SeriesReport() : entry->second;
    combined.start_time = std::max(combined.start_time, report.start_time);
    combined.end_time = std::max(combined.end_time, report.end_time);
    combined.has_stored_indices &= report.has_stored_indices;
    combined.is_superseded |= report.is_superseded;
    combined.is_repeated |= report.is_repeated;
    drained_count += report.is_drained || receiver.has_stopped ? 1 : 0;
  }
  combined.is_drained = drained_count == end_index - first_index;
  return combined;
}

SocketTails PipelineState::list_tails(const std::string& scan_name, uint32_t receivers_per_socket) const {
  SocketTails tails;
  for (const auto& [index, receiver] : receivers) {
    tails.resize(index / receivers_per_socket + 1);
    const auto entry = receiver.series.find(scan_name);
    if (entry != receiver.series.end()) tails.back().push_back(entry->second.tail);
  }
  return tails;
}

Status PipelineState::check_messages() const {
  uint64_t message_count = 0;
  std::string error;
  for (const auto& [index, receiver] : receivers) {
    message_count += receiver.malformed_message_count;
    if (error.empty()) error = receiver.malformed_message_error;
  }
  if (message_count == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} malformed detector message{}: {}", message_count,
                    message_count == 1 ? "" : "s", error);
}

uint32_t PipelineState::count_receiver_restarts() const {
  uint32_t restart_count = 0;
  for (const auto& [index, receiver] : receivers) restart_count += receiver.restart_count;
  return restart_count;
}

Result<PipelineState> PipelineStore::read_state() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client_->get_dataset(name_));
  PipelineState state{.is_stopping = stream.is_sealed};
  LOCKSTEP_RETURN_IF_ERROR(read_attribute(stream, kJobIdKey, state.job_id.value));
  LOCKSTEP_RETURN_IF_ERROR(read_attribute(stream, kControllerIdKey, state.controller_id));
  LOCKSTEP_RETURN_IF_ERROR(read_attribute(stream, kControllerKey, state.is_controller_ready));
  for (const auto& [key, value] : stream.attributes) {
    if (!key.starts_with(kReceiverKeyPrefix)) continue;
    const auto index = static_cast<uint32_t>(std::strtoul(&key[kReceiverKeyPrefix.size()], nullptr, 10));
    LOCKSTEP_RETURN_IF_ERROR(read_attribute(stream, key, state.receivers[index]));
  }
  return state;
}

Status PipelineStore::set_job_id(JobId job_id) const {
  return write_attribute(*client_, name_, kJobIdKey, job_id.value);
}

Status PipelineStore::set_controller_id(uint64_t controller_id) const {
  return write_attribute(*client_, name_, kControllerIdKey, controller_id);
}

Status PipelineStore::set_controller_ready() const {
  return write_attribute(*client_, name_, kControllerKey, true);
}

Status PipelineStore::set_receiver_report(uint32_t receiver_index, const ReceiverReport& report) const {
  return write_attribute(*client_, name_, fmt::format("{}{}", kReceiverKeyPrefix, receiver_index), report);
}

Status PipelineStore::request_stop() const { return client_->seal_stream(name_); }

Result<ScanStatus> read_scan_status(Client& client, const std::string& scan_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client.get_dataset(scan_name));
  return convert_to_scan_status(stream);
}

Status write_scan_status(Client& client, const ScanStatus& status) {
  return write_attribute(client, status.name, kScanStatusKey, status);
}

Result<std::vector<ScanStatus>> list_scans(Client& client, const std::string& pipeline_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<DatasetInfo> datasets, client.list_datasets(pipeline_name + "/"));
  std::ranges::stable_sort(datasets, {}, &DatasetInfo::creation_time);
  std::vector<ScanStatus> scans;
  for (const DatasetInfo& dataset : datasets) {
    if (dataset.name.rfind('/') != pipeline_name.size()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(scans.emplace_back(), convert_to_scan_status(dataset));
  }
  return scans;
}

Result<SubmittedScan> read_submitted_scan(Client& client, const ScanStatus& status) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description,
                            StoredScan(client, status.name).read_description());
  if (!description.geometry) {
    return make_error(ErrorCode::kNotFound, "no pipeline has reconstructed the scan {}", status.name);
  }
  return SubmittedScan{.source = status.name,
                       .series = description.metadata.series,
                       .job_id = status.job_id,
                       .geometry = *description.geometry,
                       .expected_frame_count = description.get_frame_count(),
                       .end_time = status.end_time,
                       .seal_time = status.seal_time,
                       .warning = status.warning,
                       .is_queued = status.is_queued};
}

std::string make_scan_name(std::string_view pipeline_name, const SeriesId& series, uint32_t generation) {
  std::string unique_id = series.unique_id.substr(0, kMaximumUniqueIdLength);
  std::ranges::replace_if(
      unique_id, [](unsigned char character) { return std::isalnum(character) == 0; }, '-');
  return fmt::format("{}/{}{}{}{}", pipeline_name, series.number, unique_id.empty() ? "" : "-", unique_id,
                     generation > 1 ? fmt::format("_{}", generation) : "");
}

std::string_view get_series_number(std::string_view scan_name) {
  scan_name.remove_prefix(scan_name.rfind('/') + 1);
  return scan_name.substr(0, scan_name.find_first_of("-_"));
}

bool is_first_generation(std::string_view scan_name) {
  return scan_name.find('_', scan_name.rfind('/')) == std::string_view::npos;
}

}  // namespace lockstep::ptycho
