#include "ptycho/control/part_table.h"

namespace lockstep::ptycho {
namespace {

using Kind = RecordSummary::Kind;

/// Lets an end message that directly follows the last frame join the same part.
constexpr double kCompletePauseSeconds = 0.05;
/// A relay may reorder frames, so the last index does not show at once that the missing ones are lost.
constexpr double kIncompletePauseSeconds = 1;
/// A detector takes at least this long to restart.
constexpr double kRestartPauseSeconds = 5;
/// Short series are uploaded concurrently, which hides their round trips. Long ones are uploaded in order.
constexpr uint64_t kMaximumRecordsBeforeUpload = 1024;

/// The finalizer of SplitMix64.
uint64_t hash_index(uint64_t index) {
  index = (index ^ (index >> 30)) * 0xbf58476d1ce4e5b9;
  index = (index ^ (index >> 27)) * 0x94d049bb133111eb;
  return index ^ (index >> 31);
}

}  // namespace

const Part* PartTable::find_part(PartId id) const {
  const auto part = std::ranges::find(report_.parts, id, &Part::id);
  return part == report_.parts.end() ? nullptr : &*part;
}

Part* PartTable::find_open_part() {
  return !report_.parts.empty() && report_.parts.back().is_open() ? &report_.parts.back() : nullptr;
}

void PartTable::end_part(PartEnd end) {
  if (Part* part = find_open_part()) part->end = end;
  if (end != PartEnd::kOpen && end != PartEnd::kInterrupted) open_series_.reset();
}

void PartTable::extend_open_series(const Part& part) {
  const bool continues_series = open_series_ && !part.has_start && open_series_->series == part.series;
  open_series_ = {part.series, part.id, continues_series ? open_series_->start_time : part.start_time,
                  part.end_time};
}

bool PartTable::is_series_in_progress(double time, double idle_timeout_seconds) const {
  return report_.indexed_until_time < time ||
         (open_series_ && open_series_->start_time <= time &&
          report_.indexed_until_time < open_series_->end_time + idle_timeout_seconds);
}

PartEnd PartTable::find_boundary(const Part& part, const RecordSummary& record) const {
  // The frames of a part keep their sequence numbers in the stream, which allows no gap.
  if (record.kind == Kind::kOther || record.sequence_number != part.end_sequence_number)
    return PartEnd::kInterrupted;
  if (record.kind == Kind::kStart) return PartEnd::kNextStart;
  const bool changes_series = part.has_series && record.series && *record.series != part.series;
  const bool repeats_index = record.kind == Kind::kData && record.first_index < part.data.end_index;
  if (content_ == SpoolContent::kFrames) {
    if (changes_series) return PartEnd::kInterrupted;
    // A restarted detector repeats the series number, and its start message may be lost.
    const bool follows_pause = repeats_index && record.arrival_time > part.end_time + kRestartPauseSeconds;
    if (follows_pause && part.series.unique_id.empty()) return PartEnd::kNextStart;
    // The controller decides whether these frames are late or repeat the series. Of a shared socket, a
    // gateway gets alternate frames.
    const bool restarts_indices =
        repeats_index && part.rising_count > 2 && record.first_index <= part.data.first_index + 1;
    return follows_pause || restarts_indices ? PartEnd::kInterrupted : PartEnd::kOpen;
  }
  // A position source need not send start messages.
  return changes_series || repeats_index ? PartEnd::kNextStart : PartEnd::kOpen;
}

bool PartTable::needs_frame_bytes(const RecordSummary& record) {
  const Part* part = find_open_part();
  return part == nullptr || part->frame_hashes.back() == 0 || find_boundary(*part, record) != PartEnd::kOpen;
}

bool PartTable::add_record(const RecordSummary& record) {
  if (const Part* part = find_open_part()) end_part(find_boundary(*part, record));
  if (record.kind != Kind::kOther && find_open_part() == nullptr) {
    if (report_.parts.size() >= kMaximumPartCount) return false;
    report_.parts.push_back({.id = {report_.spool_id, record.sequence_number},
                             .has_start = record.kind == Kind::kStart,
                             .announced_frame_count = record.announced_frame_count,
                             .start_time = record.arrival_time});
  }
  report_.end_sequence_number = record.sequence_number + 1;
  if (record.kind == Kind::kOther) return true;
  report_.indexed_until_time = record.arrival_time;

  Part& part = report_.parts.back();
  part.end_sequence_number = report_.end_sequence_number;
  part.end_time = record.arrival_time;
  if (record.series && !std::exchange(part.has_series, true)) part.series = *record.series;
  extend_open_series(part);
  if (record.kind == Kind::kEnd) end_part(PartEnd::kEndMessage);
  if (record.kind != Kind::kData) return true;
  if (record.first_index >= part.data.end_index) part.rising_count += record.end_index - record.first_index;
  if (const auto hash = std::ranges::find(part.frame_hashes, 0u);
      hash != part.frame_hashes.end() && !record.frame_bytes.empty()) {
    *hash = std::hash<std::string_view>()(record.frame_bytes);
  }
  if (part.data.is_empty()) part.first_batch_size = record.end_index - record.first_index;
  part.index_digest += hash_index(record.end_index);
  part.data.merge_extent({record.first_index, record.end_index, record.arrival_time, record.arrival_time});
  return true;
}

void PartTable::advance_time(double time) {
  report_.indexed_until_time = time;
  const Part* part = find_open_part();
  if (part == nullptr) return;
  const double pause_seconds = time - part->end_time;
  if (part->announced_frame_count > 0 && part->data.end_index == part->announced_frame_count &&
      pause_seconds >= (part->has_all_frames() ? kCompletePauseSeconds : kIncompletePauseSeconds)) {
    return end_part(PartEnd::kLastFrame);
  }
  const auto route = routes_.find(part->id);
  if (route != routes_.end() && route->second.has_ended && pause_seconds >= kTransitSeconds) {
    interrupt_part();
    open_series_.reset();
  }
}

void PartTable::set_routes(Routes routes) {
  routes_ = std::move(routes);
  for (const auto& [id, route] : routes_) {
    if (!route.is_released) continue;
    if (route.has_ended && open_series_ && open_series_->part_id == id) open_series_.reset();
    unpublished_losses_.erase(id);
    std::erase_if(report_.parts, [id = id](const Part& part) { return part.id == id; });
    acknowledged_sequence_numbers_.erase(id);
  }
}

std::string PartTable::get_upload_stream(PartId id) const {
  uint64_t earlier_record_count = 0;
  for (const Part& part : report_.parts) {
    const auto route = routes_.find(part.id);
    if (part.is_stored || route == routes_.end() || route->second.stream_name.empty()) continue;
    if (part.id == id) return route->second.stream_name;
    earlier_record_count += part.end_sequence_number - get_acknowledged_sequence_number(part.id);
    if (earlier_record_count > kMaximumRecordsBeforeUpload) break;
  }
  return {};
}

void PartTable::handle_start_stored(PartId id) {
  for (Part& part : report_.parts) part.is_start_stored |= part.id == id;
}

void PartTable::handle_acknowledgement(PartId id, uint64_t end_sequence_number) {
  if (find_part(id) != nullptr) acknowledged_sequence_numbers_[id] = end_sequence_number;
}

void PartTable::handle_record_lost(PartId id) {
  for (Part& part : report_.parts) {
    if (part.id == id && !std::exchange(part.has_lost_records, true))
      unpublished_losses_[id] = get_acknowledged_sequence_number(id);
  }
}

void PartTable::handle_part_stored(PartId id) {
  for (Part& part : report_.parts) part.is_stored |= part.id == id;
}

void PartTable::handle_report_published(const SpoolReport& report) {
  published_sequence_number_ = report.end_sequence_number;
  for (const Part& part : report.parts) {
    if (part.has_lost_records) unpublished_losses_.erase(part.id);
  }
}

uint64_t PartTable::get_acknowledged_sequence_number(PartId id) const {
  const auto entry = acknowledged_sequence_numbers_.find(id);
  return entry == acknowledged_sequence_numbers_.end() ? id.first_sequence_number : entry->second;
}

uint64_t PartTable::get_release_sequence_number() const {
  // After a restart, the table is rebuilt from the published report and the records that follow it.
  const auto part = std::ranges::find(report_.parts, false, &Part::is_stored);
  uint64_t number = published_sequence_number_;
  if (part != report_.parts.end()) number = std::min(number, get_acknowledged_sequence_number(part->id));
  for (const auto& [id, loss_number] : unpublished_losses_) number = std::min(number, loss_number);
  return number;
}

}  // namespace lockstep::ptycho
