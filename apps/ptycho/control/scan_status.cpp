#include "ptycho/control/scan_status.h"

#include <charconv>

#include "ptycho/records/output_records.h"

namespace lockstep::ptycho {

bool ScanStatus::has_late_frames() const {  // The job of a later version reads a sealed stream.
  return version == 1 && result.frame_counts.rejected_by_reason.contains(std::string(kLateReason));
}

std::string ScanStatus::get_stream_name() const { return make_version_name(name, version); }

ScanState ScanStatus::get_state() const {
  using enum ScanState;
  if (!is_finished()) return seal_time == 0 ? kReceiving : job_id == JobId() ? kQueued : kReconstructing;
  if (!error.empty()) return kFailed;
  if (job_id == JobId()) return kStored;
  return result.file_error.empty() ? kSucceeded : kSolved;
}

std::string_view get_state_name(ScanState state) {
  constexpr std::array kNames{"receiving", "queued", "reconstructing", "solved",
                              "succeeded", "failed", "stored"};
  return kNames.at(static_cast<size_t>(state));
}

void ScanStatus::merge_part(GatewayId gateway_id, uint32_t socket_index, const Part& part) {
  if (sources.empty()) {
    series = part.series;
    start_time = part.start_time;
  }
  start_time = std::min(start_time, part.start_time);
  // The end message of a detector that stays armed can follow the last frame by hours.
  if (sources.empty() || part.has_start || !part.data.is_empty())
    end_time = std::max(end_time, part.end_time);
  announced_frame_count = std::max(announced_frame_count, part.announced_frame_count);
  has_metadata |= part.is_start_stored;
  has_end_message |= part.end == PartEnd::kEndMessage;
  has_all_frames |= part.is_stored && part.has_all_frames();

  const ScanSource initial{.socket_index = socket_index,
                           .first_sequence_number = part.id.first_sequence_number,
                           .start_time = part.start_time};
  ScanSource& source = sources.try_emplace(gateway_id, initial).first->second;
  source.end_sequence_number = std::max(source.end_sequence_number, part.end_sequence_number);
  source.has_start |= part.has_start;
  if (part.has_start) source.frame_hashes = part.frame_hashes;
  source.has_ended |= !part.is_open() && part.end != PartEnd::kInterrupted;
  source.end_time = std::max(source.end_time, part.end_time);
  source.frames.merge_extent(part.data);
  source.rising_count = std::max(source.rising_count, part.rising_count);
  if (part.is_stored && !part.has_lost_records &&
      part.id.first_sequence_number == source.first_sequence_number)
    source.stored_digest = part.index_digest;
}

SeriesId normalize_series_id(const SeriesId& series) {
  constexpr size_t kMaximumUniqueIdLength = 64;
  SeriesId normalized{series.number, series.unique_id.substr(0, kMaximumUniqueIdLength)};
  std::ranges::replace_if(
      normalized.unique_id, [](unsigned char character) { return std::isalnum(character) == 0; }, '-');
  return normalized;
}

std::string make_scan_name(std::string_view pipeline_name, const SeriesId& series, uint32_t generation) {
  const std::string unique_id = normalize_series_id(series).unique_id;
  return fmt::format("{}/{}{}{}{}", pipeline_name, series.number, unique_id.empty() ? "" : "-", unique_id,
                     generation > 1 ? fmt::format("_{}", generation) : "");
}

uint32_t parse_generation(std::string_view first_name, std::string_view name) {
  if (name == first_name) return 1;
  if (!name.starts_with(first_name) || name[first_name.size()] != '_') return 0;
  name.remove_prefix(first_name.size() + 1);
  uint32_t generation = 0;
  return std::from_chars(name.begin(), name.end(), generation).ptr == name.end() ? generation : 0;
}

std::string make_version_name(std::string_view scan_name, uint32_t version) {
  return version == 1 ? std::string(scan_name) : fmt::format("{}/version-{}", scan_name, version);
}

}  // namespace lockstep::ptycho
