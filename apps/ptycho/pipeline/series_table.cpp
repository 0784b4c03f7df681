#include "ptycho/pipeline/series_table.h"

#include <algorithm>

#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kMaximumOpenSeriesCount = 256;
/// The last frames of an ended series become durable and are filtered during the drain timeout.
constexpr Duration kCloseDelay = std::chrono::milliseconds(30);
constexpr double kTimingReportIntervalSeconds = 1;

bool is_stream_closed(const Status& status) {
  return status.code() == ErrorCode::kFailedPrecondition || status.code() == ErrorCode::kNotFound;
}

}  // namespace

SeriesTable::SeriesTable(Client& client, const PipelineOptions& options, uint32_t receiver_index,
                         const ReceiverReport& previous_report)
    : client_(client),
      options_(options),
      socket_index_(receiver_index / options.receiver.receivers_per_socket),
      report_(previous_report) {
  for (const auto& [name, report] : std::exchange(report_.series, {})) {
    series_[name] = {.report = report,
                     .timing = report.timing,
                     .has_started = report.start_time > 0,
                     .tail = {.is_empty = true}};
  }
}

Result<SeriesTable::Series*> SeriesTable::open_series(const SeriesId& id) {
  for (auto& [name, series] : series_) series.tail.is_empty |= series.id.has_value();
  for (auto& [name, series] : series_) {
    if (series.writer && series.id == id && !series.report.is_repeated) return &series;
  }
  if (series_.size() >= kMaximumOpenSeriesCount) {
    return make_error(ErrorCode::kInvalidArgument, "series {} exceeds the limit of {} open series", id.number,
                      kMaximumOpenSeriesCount);
  }
  // A message for a sealed scan starts the next generation, so that neither a late frame nor a detector that
  // repeats its series numbers loses data.
  for (uint32_t generation = 1;; ++generation) {
    const std::string name = make_scan_name(options_.name, id, generation);
    if (series_.contains(name) && series_[name].report.is_repeated) continue;
    // The stream of a known series exists unless a user has deleted it, and must then stay deleted.
    if (!series_.contains(name)) {
      LOCKSTEP_RETURN_IF_ERROR(client_.create_stream(name, {.required_labels = options_.reconstruction.labels,
                                                            .idle_timeout = options_.receiver.idle_timeout}));
    }
    auto writer = client_.open_stream_writer(name);
    if (is_stream_closed(writer.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(writer.status());
    Series& series = series_[name];
    series.writer = std::make_unique<FrameWriter>(std::move(*writer));
    series.id = id;
    series.idle_duration = {};
    series.report.is_drained = false;
    return &series;
  }
}

Status SeriesTable::handle_start(const SeriesId& id, const ScanMetadata& metadata) {
  const double now = get_unix_time();
  const std::lock_guard lock(mutex_);
  for (auto& [name, earlier] : series_) {
    if (!earlier.id || earlier.id == id || earlier.report.end_time > 0) continue;
    if (!std::exchange(earlier.report.is_superseded, true))
      earlier.tail.add_message(ConnectionTail::kEndOrdinal);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto* series, open_series(id));
  while (std::exchange(series->has_started, true)) {
    series->report.is_repeated = true;
    LOCKSTEP_ASSIGN_OR_RETURN(series, open_series(id));
  }
  series->tail.add_message(ConnectionTail::kStartOrdinal);
  series->pending_metadata_record = encode_metadata_record(metadata);
  series->pending_start_time = now;
  return {};
}

Status SeriesTable::append_frames(const SeriesId& id, std::deque<FrameRecord> frames) {
  while (!frames.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(Series* const series, open_series(id));
    series->idle_duration = {};
    series->tail.add_message(ConnectionTail::kFirstFrameOrdinal + frames.front().frame_index);
    series->unstored_frame_indices.push_back(frames.front().frame_index);
    series->report.has_stored_indices = false;
    const Status status = series->writer->append_frame(std::move(frames.front()));
    frames.pop_front();
    if (status.ok()) continue;
    if (!is_stream_closed(status)) return status;
    std::ranges::move(std::exchange(series->writer, {})->take_unacknowledged_frames(),
                      std::back_inserter(frames));
  }
  return {};
}

Status SeriesTable::handle_frame(const SeriesId& id, FrameRecord frame, ArrivalClock& clock) {
  const double now = get_unix_time();
  const std::lock_guard lock(mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Series* const series, open_series(id));
  series->timing.add_frame(frame.frame_index, clock, now);
  std::deque<FrameRecord> frames;
  frames.push_back(std::move(frame));
  return append_frames(id, std::move(frames));
}

Status SeriesTable::handle_end(const SeriesId& id) {
  const double now = get_unix_time();
  const std::lock_guard lock(mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Series* const series, open_series(id));
  series->report.end_time = now;
  series->tail.add_message(ConnectionTail::kEndOrdinal);
  return {};
}

void SeriesTable::handle_malformed_message(const Status& error) {
  const std::lock_guard lock(mutex_);
  report_.malformed_message_error = error.message();
  if (std::has_single_bit(++report_.malformed_message_count)) {
    fmt::print(stderr, "malformed message {}: {}\n", report_.malformed_message_count, error.message());
  }
}

void SeriesTable::handle_elapsed_time(Duration duration) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, series] : series_) series.idle_duration += duration;
}

bool SeriesTable::has_open_series() {
  const std::lock_guard lock(mutex_);
  return !series_.empty();
}

bool SeriesTable::needs_update() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(series_, [&](const auto& entry) {
    const Series& series = entry.second;
    const bool is_closed = series.has_ended && !series.writer;
    return !series.report.is_drained &&
           series.idle_duration >= (is_closed ? options_.receiver.drain_timeout : kCloseDelay);
  });
}

Status SeriesTable::store_metadata(const std::string& scan_name) {
  std::unique_lock lock(mutex_);
  Series& series = series_[scan_name];
  const std::string record = series.pending_metadata_record;
  if (record.empty()) return {};
  lock.unlock();
  LOCKSTEP_RETURN_IF_ERROR(
      StoredScan(client_, scan_name).append_description_record(record, options_.reconstruction.labels));
  lock.lock();
  series.pending_metadata_record.clear();
  series.report.start_time = series.pending_start_time;
  return {};
}

Status SeriesTable::store_frame_indices(const std::string& scan_name, const PipelineState& state) {
  if (!state.combine_reports(scan_name, 0, options_.get_receiver_count()).is_drained ||
      !has_overdue_connection(state.list_tails(scan_name, options_.receiver.receivers_per_socket))) {
    return {};
  }
  std::unique_lock lock(mutex_);
  Series& series = series_[scan_name];
  std::vector<uint64_t>& indices = series.unstored_frame_indices;
  if (const int64_t index_count = std::ssize(indices); index_count > 0) {
    const std::string record = encode_frame_indices_record(socket_index_, indices);
    lock.unlock();
    Status status =
        StoredScan(client_, scan_name).append_description_record(record, options_.reconstruction.labels);
    if (!status.ok() && !is_stream_closed(status)) return status;
    lock.lock();
    indices.erase(indices.begin(), indices.begin() + index_count);
  }
  series.report.has_stored_indices = indices.empty();
  return {};
}

Status SeriesTable::close_writer(const std::string& scan_name) {
  std::unique_lock lock(mutex_);
  Series& series = series_[scan_name];
  const std::unique_ptr<FrameWriter> writer = std::move(series.writer);
  lock.unlock();
  const Status status = writer ? writer->close() : Status();
  if (!is_stream_closed(status)) return status.with_context(scan_name);
  lock.lock();
  return append_frames(series.id.value(), writer->take_unacknowledged_frames());
}

Status SeriesTable::close_if_drained(const std::string& scan_name, const PipelineState& state) {
  const uint32_t receiver_count = options_.receiver.receivers_per_socket;
  const SeriesReport socket_report =
      state.combine_reports(scan_name, socket_index_ * receiver_count, (socket_index_ + 1) * receiver_count);
  std::unique_lock lock(mutex_);
  Series& series = series_[scan_name];
  series.has_started |= socket_report.start_time > 0;
  series.has_ended = socket_report.end_time > 0 || socket_report.is_superseded || socket_report.is_repeated;
  series.report.is_repeated |= socket_report.is_repeated;
  const auto is_idle_for = [&](Duration duration) {
    return state.is_stopping || (series.has_ended && series.idle_duration >= duration);
  };
  if (!is_idle_for(kCloseDelay)) return {};
  lock.unlock();
  LOCKSTEP_RETURN_IF_ERROR(close_writer(scan_name));
  lock.lock();
  series.report.is_drained = !series.writer && is_idle_for(options_.receiver.drain_timeout);
  return {};
}

Status SeriesTable::remove_sealed_series(const std::string& scan_name) {
  LOCKSTEP_RETURN_IF_ERROR(close_writer(scan_name));
  const std::lock_guard lock(mutex_);
  if (!series_[scan_name].writer) series_.erase(scan_name);
  return {};
}

Result<ReceiverReport> SeriesTable::update_series(const PipelineState& state) {
  // A short series may reach only some receivers, but all must confirm that they hold none of its frames.
  std::set<std::string> scan_names = state.list_open_scans();
  std::unique_lock lock(mutex_);
  for (const auto& [name, series] : series_) scan_names.insert(name);
  lock.unlock();

  for (const std::string& name : scan_names) {
    const Result<DatasetInfo> stream = client_.get_dataset(name);
    if (stream.ok() ? stream->is_sealed : is_stream_closed(stream.status())) {
      LOCKSTEP_RETURN_IF_ERROR(remove_sealed_series(name));
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(stream.status());
    LOCKSTEP_RETURN_IF_ERROR(store_metadata(name));
    LOCKSTEP_RETURN_IF_ERROR(close_if_drained(name, state));
    LOCKSTEP_RETURN_IF_ERROR(store_frame_indices(name, state));
  }

  lock.lock();
  ReceiverReport report = report_;
  report.has_stopped = state.is_stopping;
  const double now = get_unix_time();
  for (auto& [name, series] : series_) {
    const bool is_timing_due = now > series.report.timing_report_time + kTimingReportIntervalSeconds ||
                               (!series.writer && series.report.timing != series.timing);
    if (is_timing_due && is_position_url(options_.positions)) {
      series.report.timing = series.timing;
      series.report.timing_report_time = now;
    }
    report.series[name] = series.report;
    if (series.report.is_drained) report.series[name].tail = series.tail;
  }
  return report;
}

}  // namespace lockstep::ptycho
