#include "ptycho/pipeline/series_table.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kMaximumOpenSeriesCount = 256;
constexpr uint64_t kStalledFrameCount = 6;
constexpr int kStalledTimeoutFactor = 20;

bool is_stream_closed(const Status& status) {
  return status.code() == ErrorCode::kFailedPrecondition || status.code() == ErrorCode::kNotFound;
}

}  // namespace

SeriesTable::SeriesTable(Client& client, const PipelineOptions& options, uint32_t receiver_index,
                         const ReceiverReport& previous_report)
    : client_(client),
      options_(options),
      first_socket_receiver_index_(receiver_index - receiver_index % options.receiver.receivers_per_socket),
      report_(previous_report) {
  for (const auto& [name, report] : std::exchange(report_.series, {})) {
    series_[name] = {.report = report, .has_started = report.start_time > 0};
  }
}

bool SeriesTable::Series::is_stalled(uint64_t end_frame_index) const {
  if (frame_count < 2 || end_frame_index <= highest_frame_index) return false;
  const uint64_t index_stride = 1 + (highest_frame_index - lowest_frame_index) / (frame_count - 1);
  return end_frame_index - highest_frame_index > kStalledFrameCount * index_stride;
}

Result<SeriesTable::Series*> SeriesTable::open_series(const SeriesId& id) {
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
    LOCKSTEP_RETURN_IF_ERROR(client_.create_stream(name, {.required_labels = options_.reconstruction.labels,
                                                          .idle_timeout = options_.receiver.idle_timeout}));
    auto writer = client_.open_stream_writer(name);
    if (is_stream_closed(writer.status())) continue;
    Series& series = series_[name];
    LOCKSTEP_ASSIGN_OR_RETURN(series.writer, std::move(writer));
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
    if (earlier.id && earlier.id != id && earlier.report.end_time == 0) earlier.report.is_superseded = true;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto* series, open_series(id));
  while (std::exchange(series->has_started, true)) {
    series->report.is_repeated = true;
    LOCKSTEP_ASSIGN_OR_RETURN(series, open_series(id));
  }
  series->pending_metadata_record = encode_metadata_record(metadata);
  series->pending_start_time = now;
  return {};
}

Status SeriesTable::handle_frame(const SeriesId& id, uint64_t frame_index, ByteSpan record) {
  const std::lock_guard lock(mutex_);
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(Series* const series, open_series(id));
    series->idle_duration = {};
    ++series->frame_count;
    series->lowest_frame_index = std::min(series->lowest_frame_index, frame_index);
    series->highest_frame_index = std::max(series->highest_frame_index, frame_index);
    Status status = series->writer->append_record(record).status();
    if (!is_stream_closed(status)) return status;
    series->writer.reset();
  }
}

Status SeriesTable::handle_end(const SeriesId& id) {
  const double now = get_unix_time();
  const std::lock_guard lock(mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Series* const series, open_series(id));
  series->report.end_time = now;
  series->report.end_frame_index = series->highest_frame_index;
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

Status SeriesTable::close_if_drained(const std::string& scan_name, const PipelineState& state) {
  const SeriesReport socket_report =
      state.combine_reports(scan_name, first_socket_receiver_index_,
                            first_socket_receiver_index_ + options_.receiver.receivers_per_socket);
  const bool has_ended =
      socket_report.end_time > 0 || socket_report.is_superseded || socket_report.is_repeated;
  std::unique_lock lock(mutex_);
  Series& series = series_[scan_name];
  series.has_started |= socket_report.start_time > 0;
  series.report.is_repeated |= socket_report.is_repeated;
  const Duration timeout = options_.receiver.drain_timeout *
                           (series.is_stalled(socket_report.end_frame_index) ? kStalledTimeoutFactor : 1);
  if (!state.is_stopping && !(has_ended && series.idle_duration >= timeout)) return {};
  if (std::unique_ptr<StreamWriter> writer = std::move(series.writer)) {
    lock.unlock();
    LOCKSTEP_RETURN_IF_ERROR(writer->close().with_context(scan_name));
    writer.reset();
    lock.lock();
  }
  series.report.is_drained = series.writer == nullptr;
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
      const std::lock_guard erase_lock(mutex_);
      series_.erase(name);
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(stream.status());
    LOCKSTEP_RETURN_IF_ERROR(store_metadata(name));
    LOCKSTEP_RETURN_IF_ERROR(close_if_drained(name, state));
  }

  lock.lock();
  ReceiverReport report = report_;
  report.has_stopped = state.is_stopping;
  for (const auto& [name, series] : series_) report.series[name] = series.report;
  return report;
}

}  // namespace lockstep::ptycho
