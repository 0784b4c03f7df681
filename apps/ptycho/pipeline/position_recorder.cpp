#include "ptycho/pipeline/position_recorder.h"

#include <set>

#include "ptycho/job/job_monitor.h"
#include "ptycho/solver/records/serialization.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kReadTimeout = std::chrono::milliseconds(50);
/// An error this long before a series can explain why the series has no positions.
constexpr double kErrorRelevanceSeconds = 60;

}  // namespace

Status PositionRecorder::start_recording() {
  LOCKSTEP_ASSIGN_OR_RETURN(auto source,
                            PositionSource::connect(options_.positions, options_.position_stream));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto streams, client_.list_datasets(get_stream_prefix()));
  std::set<AcquisitionId> ids;
  for (const DatasetInfo& stream : streams) {
    ids.insert({std::strtoull(&stream.name[get_stream_prefix().size()], nullptr, 10)});
  }
  for (const AcquisitionId id : ids) {
    // The next scans do not depend on an unreadable acquisition.
    report_error(restore_acquisition(id).with_context(get_stream_name(id)));
    log_.add_event({.kind = PositionEventKind::kEnd}, get_unix_time(), {});
    last_id_ = id;
  }
  thread_ = std::jthread([this, source = std::move(source)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      report_error(receive_events(*source));
      start_storing();
    }
  });
  return {};
}

Status PositionRecorder::stop_recording() {
  thread_ = {};
  if (storing_.valid()) storing_.wait();
  writer_.reset();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto streams, client_.list_datasets(get_stream_prefix()));
  for (const DatasetInfo& stream : streams) LOCKSTEP_RETURN_IF_ERROR(client_.delete_dataset(stream.name));
  return {};
}

Status PositionRecorder::transfer_translations(const SeriesExtent& series,
                                               const TranslationConsumer& store_translations) {
  std::optional<PositionClaim> claim;
  const Status status = wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(claim, log_.claim_translations(series, get_unix_time()));
    return claim.has_value();
  });
  if (!status.ok()) {
    const std::lock_guard lock(error_mutex_);
    return series.start_time - last_error_time_ > kErrorRelevanceSeconds
               ? status
               : Status(status.code(), last_error_.with_context(status.message()).message());
  }
  LOCKSTEP_RETURN_IF_ERROR(store_translations(std::move(claim->translations)));
  for (const AcquisitionId id : claim->acquisition_ids)
    report_error(client_.delete_dataset(get_stream_name(id)));
  return {};
}

Status PositionRecorder::restore_acquisition(AcquisitionId id) {
  // Sealing recovers the records in the failed writer's last segment.
  LOCKSTEP_RETURN_IF_ERROR(client_.seal_stream(get_stream_name(id)));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, client_.open_dataset(get_stream_name(id)));
  std::map<uint64_t, std::pair<PositionEvent, double>> events_by_index;
  LOCKSTEP_RETURN_IF_ERROR(records->visit_records([&](ByteSpan record) {
    FieldReader reader(record);
    PositionEvent event;
    double time = 0;
    reader.read_values(time, event.first_frame_index);
    reader.read_array(event.translations);
    events_by_index[event.first_frame_index] = {event, time};
    return reader.get_status("position record");
  }));
  for (const auto& [index, entry] : events_by_index) log_.add_event(entry.first, entry.second, id);
  return {};
}

Status PositionRecorder::receive_events(PositionSource& source) {
  const Result<std::vector<PositionEvent>> events = source.read_events(kReadTimeout);
  is_connected_ = source.is_connected();
  LOCKSTEP_RETURN_IF_ERROR(events.status());
  const double time = get_unix_time();
  for (const PositionEvent& event : *events) {
    report_error(event.end_status);
    const std::optional<AcquisitionId> id = log_.add_event(event, time, {last_id_.value + 1});
    if (!id) continue;
    last_id_ = *id;
    unstored_events_.push_back({*id, event, time});
  }
  return {};
}

// Storing blocks while no coordinator answers. On the receiving thread, that would falsify the arrival times.
void PositionRecorder::start_storing() {
  const bool is_storing = storing_.valid() && storing_.wait_for(Duration()) != std::future_status::ready;
  if (is_storing || unstored_events_.empty()) return;
  storing_ = std::async(std::launch::async, [this, events = std::exchange(unstored_events_, {})] {
    for (const auto& [id, event, time] : events) {
      report_error(store_event(id, event, time).with_context("cannot store positions"));
      if (const auto evicted_id = log_.evict_acquisition())
        std::ignore = client_.delete_dataset(get_stream_name(*evicted_id));
    }
  });
}

Status PositionRecorder::store_event(AcquisitionId id, const PositionEvent& event, double time) {
  if (writer_id_ != id) {
    // This fails if the scan has already taken and deleted the previous acquisition.
    if (writer_) std::ignore = std::exchange(writer_, nullptr)->close();
    LOCKSTEP_RETURN_IF_ERROR(
        client_.create_stream(get_stream_name(id), {.required_labels = options_.reconstruction.labels}));
    LOCKSTEP_ASSIGN_OR_RETURN(writer_, client_.open_stream_writer(get_stream_name(id)));
    writer_id_ = id;
  }
  std::string record;
  FieldWriter fields(record);
  fields.write_values(time, event.first_frame_index);
  fields.write_array(event.translations);
  return writer_->append_record(to_bytes(record)).status();
}

void PositionRecorder::report_error(const Status& status) {
  if (status.ok()) return;
  const std::lock_guard lock(error_mutex_);
  if (status.message() != last_error_.message()) fmt::print(stderr, "{}\n", status.message());
  last_error_ = status;
  last_error_time_ = get_unix_time();
}

}  // namespace lockstep::ptycho
