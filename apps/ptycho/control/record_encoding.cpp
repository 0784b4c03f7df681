#include "ptycho/control/record_encoding.h"

#include <nlohmann/json.hpp>

namespace lockstep::ptycho {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SeriesId, number, unique_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Extent, first_index, end_index, first_time, last_time,
                                                pause_seconds, pause_end_index, pause_end_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartId, spool_id, first_sequence_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Part, id, end_sequence_number, has_series, series, has_start,
                                                announced_frame_count, start_time, end_time, data,
                                                first_batch_size, rising_count, index_digest, frame_hashes,
                                                end, is_start_stored, is_stored, has_lost_records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SpoolReport, spool_id, end_sequence_number,
                                                indexed_until_time, parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SpoolOrigin, job_id.value, options_digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GatewayReport, revision, publication_time, spool_origin,
                                                job_id.value, socket_index, is_standby, worker_id, pid,
                                                start_time, heartbeat_host, heartbeat_port, is_capturing,
                                                is_connected, is_position_source_connected, is_leaving,
                                                follows_failure, has_stopped, answered_query_number, frames,
                                                positions, message_count, malformed_message_count,
                                                malformed_message_error, forwarding_error, position_error,
                                                spool_bytes, spool_free_bytes, spool_capacity_seconds,
                                                warnings, is_blocked, awaits_upload)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Route, scan_name, stream_name, has_ended, is_released)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Acquisition, stream_name, gateway_id, part)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SeriesSummary, scan_name, number, announced_frame_count,
                                                frames_by_gateway, further_frames, is_paired, stream_names,
                                                sample_count, lacks_positions, lacks_limits,
                                                assumed_frame_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PairingHistory, recent_series, retired_time,
                                                acquisition_deficit, restart_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OptionsPeriod, job_id.value, start_time, position_origin,
                                                skips_solver, options_digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArrivalOrder, start_time, sequence_numbers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DescribedScan, name, order, announced_frame_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ControllerRecord, job_id.value, socket_count,
                                                active_scan_names, deferred_scan_names, routes, query_number,
                                                acquisitions, acquisition_count, is_pairing, pairing_history,
                                                options_periods, sealed_series, described_scans,
                                                last_solved_scan_name, first_scan_name, error, warning,
                                                unreachable_gateway_ids, is_stopping, is_drained, has_stopped,
                                                save_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScanSource, socket_index, first_sequence_number,
                                                end_sequence_number, has_start, has_ended, start_time,
                                                end_time, frames, rising_count, stored_digest, frame_hashes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FrameCounts, expected, used, missing, duplicate,
                                                rejected_by_reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ResultSummary, frame_counts, warnings, provisional_warning,
                                                file, file_error, scan_to_result_seconds,
                                                scan_to_file_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    ScanStatus, series, sources, announced_frame_count, start_time, end_time, has_metadata, has_end_message,
    has_all_frames, options_job_id.value, position_origin, skips_solver, previous_scan_name, version,
    job_id.value, seal_time, distinct_frame_count, error, warnings, is_provisional, has_positions,
    position_stream_names, claimed_sample_count, position_file_time, is_queued, follows_gateway_failure,
    retry_count, selected_result_file, result, previous_scan_order, previous_frame_count,
    has_outdated_geometry, has_lost_options, has_pending_positions, acquisitions, blocked_reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArchiveStatus, stem, version, file, omission, error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArchiverRecord, directory, warning, page_out_count)

namespace {

/// The stored form has booleans for the named states.
void encode_states(const ScanStatus& status, nlohmann::json& value) {
  value["is_finished"] = status.is_finished();
  value["is_retryable"] =
      status.step_state == StepState::kEndingBeforeRetry || status.step_state == StepState::kAwaitingRetry;
  value["is_paired"] = status.is_pairing_decided();
  value["lacks_acquisition"] = status.pairing_state == PairingState::kIncomplete;
  value["result"]["is_delivered"] = status.result.is_delivered();
}

/// Removes and returns the warning in which an earlier release has recorded a state.
std::string take_warning(std::vector<std::string>& warnings, std::string_view prefix) {
  const auto entry =
      std::ranges::find_if(warnings, [&](const auto& text) { return text.starts_with(prefix); });
  if (entry == warnings.end()) return {};
  std::string warning = std::move(*entry);
  warnings.erase(entry);
  return warning;
}

void decode_states(const nlohmann::json& value, ScanStatus& status) {
  const bool is_retryable = value.value("is_retryable", false);
  if (value.value("is_finished", false)) {
    status.step_state = is_retryable ? StepState::kAwaitingRetry : StepState::kFinished;
  } else if (is_retryable) {
    status.step_state = StepState::kEndingBeforeRetry;
  }
  if (value.value("is_paired", false)) {
    status.pairing_state = !status.position_stream_names.empty()     ? PairingState::kPaired
                           : value.value("lacks_acquisition", false) ? PairingState::kIncomplete
                                                                     : PairingState::kRefused;
  }
  ResultSummary& result = status.result;
  if (!value.contains("blocked_reason")) {
    status.blocked_reason = take_warning(status.warnings, "the gang waits for user code");
    result.provisional_warning = take_warning(result.warnings, "the result is provisional");
  }
  if (value.value("/result/is_delivered"_json_pointer, false))
    result.state = result.provisional_warning.empty() ? ResultState::kFinal : ResultState::kProvisional;
}

}  // namespace

template <typename Record>
std::string encode_control_record(const Record& record) {
  nlohmann::json value(record);
  if constexpr (std::is_same_v<Record, ScanStatus>) encode_states(record, value);
  return value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

template <typename Record>
Result<Record> decode_control_record(std::string_view text) {
  try {
    nlohmann::json value = nlohmann::json::parse(text);
    // Version 1 of a scan's status has a single warning.
    if (const std::string warning = value.value("warning", "");
        std::is_same_v<Record, ScanStatus> && !warning.empty())
      value["warnings"].push_back(warning);
    // Earlier records of a controller name one such scan, which any later series follows.
    if (const std::string name = value.value("last_described_scan_name", ""); !name.empty())
      value["described_scans"].push_back(DescribedScan{name, {.start_time = 1}});
    auto record = value.get<Record>();
    if constexpr (std::is_same_v<Record, ScanStatus>) decode_states(value, record);
    return record;
  } catch (const nlohmann::json::exception& error) {
    return Status(ErrorCode::kDataLoss, error.what());
  }
}

template std::string encode_control_record(const GatewayReport&);
template std::string encode_control_record(const ControllerRecord&);
template std::string encode_control_record(const ScanStatus&);
template std::string encode_control_record(const DescribedScan&);
template std::string encode_control_record(const ArchiveStatus&);
template std::string encode_control_record(const ArchiverRecord&);
template Result<ArchiveStatus> decode_control_record(std::string_view);
template Result<ArchiverRecord> decode_control_record(std::string_view);
template Result<DescribedScan> decode_control_record(std::string_view);
template Result<GatewayReport> decode_control_record(std::string_view);
template Result<ControllerRecord> decode_control_record(std::string_view);
template Result<ScanStatus> decode_control_record(std::string_view);

}  // namespace lockstep::ptycho
