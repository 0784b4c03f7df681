#include "ptycho/pipeline/position_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/stored_acquisition.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kReadTimeout = std::chrono::milliseconds(20);
/// Bounds the wait for a backlog to end, because a source may never be idle.
constexpr double kMaximumBacklogSeconds = 10;

uint64_t parse_number(std::string_view text) { return std::strtoull(std::string(text).c_str(), nullptr, 10); }

}  // namespace

Status PositionRecorder::start_recording(const std::vector<ScanStatus>& scans) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client_, options_.name).read_state());
  may_have_queue_ = state.is_controller_ready && queues_messages(options_.positions);
  ArrivalClock clock(may_have_queue_ ? 0 : get_unix_time());
  LOCKSTEP_ASSIGN_OR_RETURN(auto source,
                            PositionSource::connect(options_.positions, options_.position_stream));
  LOCKSTEP_RETURN_IF_ERROR(restore_history(scans, state.is_controller_ready));
  thread_ =
      std::jthread([this, clock, source = std::move(source)](const std::stop_token& stop_token) mutable {
        while (!stop_token.stop_requested()) {
          receive_events(*source, clock);
          // Storing blocks while no coordinator answers, which must not delay the reading.
          const std::lock_guard lock(operation_mutex_);
          const bool is_storing =
              storing_.valid() && storing_.wait_for(Duration()) != std::future_status::ready;
          if (!is_storing && !operations_.empty())
            storing_ = std::async(std::launch::async, [this] { run_operations(); });
        }
      });
  return {};
}

void PositionRecorder::stop_recording() {
  thread_ = {};
  if (storing_.valid()) storing_.wait();
  run_operations();
  report_error(close_stream());
}

void PositionRecorder::update_series(const std::string& scan_name, const PipelineState& state) {
  for (const auto& [index, receiver] : state.receivers) {
    const auto entry = receiver.series.find(scan_name);
    if (entry == receiver.series.end()) continue;
    log_.update_series(scan_name, parse_number(get_series_number(scan_name)), index, entry->second.timing,
                       entry->second.timing_report_time, get_unix_time());
  }
}

Status PositionRecorder::transfer_translations(const std::string& scan_name, uint64_t frame_count,
                                               const TranslationConsumer& store_translations) {
  std::optional<PositionClaim> claim;
  LOCKSTEP_RETURN_IF_ERROR(wait_until([&] {
    claim = log_.claim_translations(scan_name, frame_count, read_time_);
    return claim.has_value();
  }));
  if (!claim->status.ok()) return describe_failure(scan_name, *claim);
  LOCKSTEP_RETURN_IF_ERROR(store_translations(std::move(claim->translations)));
  const std::scoped_lock lock(operation_mutex_, error_mutex_);
  last_error_ = {};
  for (const AcquisitionId id : claim->acquisition_ids) {
    operations_.emplace_back([this, id] {
      if (writer_id_ == id) std::ignore = close_stream();
      return client_.delete_dataset(get_stream_name(id));
    });
  }
  return {};
}

Status PositionRecorder::describe_failure(const std::string& scan_name, const PositionClaim& claim) {
  std::string message(claim.status.message());
  const std::lock_guard lock(error_mutex_);
  if (!last_error_.ok()) message += fmt::format(": {}", last_error_.message());
  if (!claim.acquisition_ids.empty()) {
    std::vector<std::string> names;
    std::ranges::transform(claim.acquisition_ids, std::back_inserter(names),
                           [this](AcquisitionId id) { return get_stream_name(id); });
    message += fmt::format(
        "; the nearest unused positions are kept as {}; select the right ones with `lockstep reconstruct {} "
        "--positions NAME`",
        fmt::join(names, ", "), scan_name);
  }
  return {claim.status.code(), message};
}

Status PositionRecorder::restore_history(const std::vector<ScanStatus>& scans, bool is_restart) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto streams, client_.list_datasets(get_stream_prefix()));
  std::set<AcquisitionId> ids;
  for (const DatasetInfo& stream : streams) {
    ids.insert({parse_number(stream.name.substr(get_stream_prefix().size()))});
    if (ids.size() > AcquisitionLog::kCapacity) ids.erase(ids.begin());
  }
  for (const AcquisitionId id : ids) {
    // The next scans do not depend on an unreadable acquisition.
    if (is_restart) report_error(restore_acquisition(id).with_context(get_stream_name(id)));
    log_.add_interruption();
    last_id_ = id;
  }
  for (const ScanStatus& scan : scans) {
    if (!scan.timing.has_frames() || (scan.is_finished && !is_restart)) continue;
    const SeriesState state = scan.has_live_positions ? SeriesState::kPaired
                              : scan.is_finished      ? SeriesState::kUnpaired
                                                      : SeriesState::kEnded;
    log_.restore_series(
        scan.name,
        {.number = parse_number(get_series_number(scan.name)), .timing = scan.timing, .state = state});
  }
  return {};
}

Status PositionRecorder::restore_acquisition(AcquisitionId id) {
  // Sealing recovers the records in the failed writer's last segment.
  LOCKSTEP_RETURN_IF_ERROR(client_.seal_stream(get_stream_name(id)));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto events, read_position_events(client_, get_stream_name(id)));
  for (const auto& [event, time] : events) log_.add_event(event, time, id);
  return {};
}

void PositionRecorder::receive_events(PositionSource& source, ArrivalClock& clock) {
  const TimePoint start_time = Clock::now();
  const Result<std::vector<PositionEvent>> events = source.read_events(kReadTimeout);
  report_error(events.status());
  if (!events.ok()) log_.add_source_error();
  is_connected_ = source.is_connected();
  may_have_queue_ |= is_connected_ && queues_messages(options_.positions);
  const double now = get_unix_time();
  if (events.ok() && !events->empty()) {
    const TimeRange time = clock.record_message(now);
    for (const PositionEvent& event : *events) {
      report_error(event.end_status);
      const std::lock_guard lock(operation_mutex_);
      const std::optional<AcquisitionId> id = log_.add_event(event, time, {last_id_.value + 1});
      if (!id) continue;
      last_id_ = *id;
      operations_.emplace_back([this, id, record = encode_position_event({event, time}), kind = event.kind] {
        LOCKSTEP_RETURN_IF_ERROR(store_record(*id, record));
        return kind == PositionEventKind::kEnd ? close_stream() : Status();
      });
    }
  } else if (!is_connected_ && may_have_queue_) {
    clock.record_pause(now);
  } else if (Clock::now() - start_time >= kReadTimeout) {
    clock.record_timeout(now);
  } else {
    clock.record_message(now);
  }
  read_time_ = now - std::min(clock.get_backlog_seconds(), kMaximumBacklogSeconds);
}

void PositionRecorder::run_operations() {
  std::unique_lock lock(operation_mutex_);
  const auto operations = std::exchange(operations_, {});
  lock.unlock();
  for (const auto& operation : operations) report_error(operation().with_context("cannot store positions"));
}

Status PositionRecorder::store_record(AcquisitionId id, const std::string& record) {
  if (writer_id_ != id || !writer_) {
    report_error(close_stream());
    LOCKSTEP_RETURN_IF_ERROR(
        client_.create_stream(get_stream_name(id), {.required_labels = options_.reconstruction.labels}));
    LOCKSTEP_ASSIGN_OR_RETURN(writer_, client_.open_stream_writer(get_stream_name(id)));
    writer_id_ = id;
  }
  return writer_->append_record(to_bytes(record)).status();
}

Status PositionRecorder::close_stream() {
  if (!writer_) return {};
  LOCKSTEP_RETURN_IF_ERROR(std::exchange(writer_, nullptr)->close());
  return client_.seal_stream(get_stream_name(writer_id_));
}

void PositionRecorder::report_error(const Status& status) {
  if (status.ok()) return;
  const std::lock_guard lock(error_mutex_);
  if (status.message() != last_error_.message()) fmt::print(stderr, "{}\n", status.message());
  last_error_ = status;
}

}  // namespace lockstep::ptycho
