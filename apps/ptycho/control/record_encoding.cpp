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
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    GatewayReport, revision, publication_time, spool_origin, job_id.value, socket_index, is_standby,
    worker_id, pid, start_time, heartbeat_host, heartbeat_port, is_capturing, is_connected,
    is_position_source_connected, is_leaving, follows_failure, has_stopped, answered_query_number, frames,
    positions, message_count, malformed_message_count, malformed_message_error, forwarding_error,
    position_error, spool_bytes, spool_free_bytes, spool_capacity_seconds, warnings, is_blocked)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Route, scan_name, stream_name, has_ended, is_released)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Acquisition, stream_name, gateway_id, part)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SeriesSummary, scan_name, number, announced_frame_count,
                                                frames_by_gateway, further_frames, is_paired, stream_names,
                                                sample_count, lacks_positions, lacks_limits,
                                                assumed_frame_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PairingHistory, recent_series, retired_time,
                                                acquisition_deficit, restart_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OptionsPeriod, job_id.value, start_time, position_origin,
                                                options_digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArrivalOrder, start_time, sequence_numbers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DescribedScan, name, order, announced_frame_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ControllerRecord, job_id.value, socket_count,
                                                active_scan_names, deferred_scan_names, routes, query_number,
                                                acquisitions, acquisition_count, is_pairing, pairing_history,
                                                options_periods, sealed_series, described_scans,
                                                last_solved_scan_name, first_scan_name, error,
                                                unreachable_gateway_ids, is_stopping, is_drained, has_stopped,
                                                save_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScanSource, socket_index, first_sequence_number,
                                                end_sequence_number, has_start, has_ended, start_time,
                                                end_time, frames, rising_count, stored_digest, frame_hashes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FrameCounts, expected, used, missing, duplicate,
                                                rejected_by_reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ResultSummary, is_delivered, frame_counts, warnings, file,
                                                scan_to_result_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    ScanStatus, series, sources, announced_frame_count, start_time, end_time, has_metadata, has_end_message,
    has_all_frames, options_job_id.value, position_origin, previous_scan_name, version, job_id.value,
    seal_time, distinct_frame_count, error, warnings, is_provisional, is_paired, has_positions,
    position_stream_names, claimed_sample_count, lacks_acquisition, is_short_series, position_file_time,
    is_queued, follows_gateway_failure, is_retryable, retry_count, selected_result_file, result, is_finished,
    previous_scan_order, previous_frame_count, has_outdated_geometry, has_lost_options, has_pending_positions,
    acquisitions)

template <typename Record>
std::string encode_control_record(const Record& record) {
  return nlohmann::json(record).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

template <typename Record>
Result<Record> decode_control_record(std::string_view text) {
  try {
    nlohmann::json value = nlohmann::json::parse(text);
    // Version 1 of a scan's status has a single warning.
    if (const std::string warning = value.value("warning", ""); !warning.empty())
      value["warnings"].push_back(warning);
    // Earlier records of a controller name one such scan, which any later series follows.
    if (const std::string name = value.value("last_described_scan_name", ""); !name.empty())
      value["described_scans"].push_back(DescribedScan{name, {.start_time = 1}});
    return value.get<Record>();
  } catch (const nlohmann::json::exception& error) {
    return Status(ErrorCode::kDataLoss, error.what());
  }
}

template std::string encode_control_record(const GatewayReport&);
template std::string encode_control_record(const ControllerRecord&);
template std::string encode_control_record(const ScanStatus&);
template std::string encode_control_record(const DescribedScan&);
template Result<DescribedScan> decode_control_record(std::string_view);
template Result<GatewayReport> decode_control_record(std::string_view);
template Result<ControllerRecord> decode_control_record(std::string_view);
template Result<ScanStatus> decode_control_record(std::string_view);

}  // namespace lockstep::ptycho
