#include "storage/client/segment_writer.h"

#include "common/checksum.h"
#include "common/error_message.h"
#include "storage/format/containers.h"
#include "storage/format/stream_limits.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;

/// A longer interval between two polls is a pause of this process.
constexpr Duration kMaximumTimeStep = 500ms;
// Both thresholds grow with each consecutive failure, so that the writer progresses when all workers are
// slow.
constexpr Duration kReplicaSilenceThreshold = 1s;
constexpr Duration kReplicaDiskThreshold = 5s;
/// A replica lags when a batch has taken kLagFactor times as long as on the others, plus kLagMargin.
constexpr int kLagFactor = 3;
constexpr Duration kLagMargin = 200ms;
constexpr Duration kAvoidanceDuration = 10s;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kMaximumBackoff = 1s;
/// If the catalog takes longer to answer, the writer extends its segment and keeps its last spare ones for
/// the failure of a replica.
constexpr Duration kSlowCatalogThreshold = 200ms;
constexpr size_t kReservedSpareCount = 2;
constexpr uint64_t kMaximumExtendedSizeBytes = uint64_t{512} << 20;

bool has_replica(const wire::OpenSegment& segment, uint32_t worker_id) {
  return std::any_of(
      segment.replicas().begin(), segment.replicas().end(),
      [&](const wire::SegmentReplica& replica) { return replica.address().worker_id() == worker_id; });
}

}  // namespace

SegmentWriter::SegmentWriter(std::string stream_name, StreamWriterOptions options, uint64_t stream_writer_id,
                             SilenceFunction get_silence, TimePoint now)
    : stream_name_(std::move(stream_name)),
      options_(std::move(options)),
      get_silence_(std::move(get_silence)),
      stream_writer_id_(stream_writer_id),
      acknowledged_sequence_number_(options_.first_sequence_number),
      synced_sequence_number_(options_.first_sequence_number),
      sent_sequence_number_(options_.first_sequence_number),
      clock_(now, kMaximumTimeStep) {}

void SegmentWriter::add_batch(RecordBatch batch) {
  batches_.push_back(std::move(batch));
  was_active_ = true;
}

void SegmentWriter::request_close() { is_close_requested_ = true; }

WriterEffects SegmentWriter::poll_effects(TimePoint now) {
  clock_.advance_to(now);
  time_ = clock_.get_active_time();
  WriterEffects effects;
  if (!status_.ok() || is_closed()) return effects;
  if (is_fenced_ && !requested_seal_count_) reopen_writer();
  leave_lagging_replica(effects);
  detect_stalls();
  if (!is_fenced_) send_batches(effects);
  if (phase_ == Phase::kWriting && is_close_requested_ && batches_.empty() && !requested_seal_count_) {
    abandon_segments();
    phase_ = Phase::kClosing;
  }
  effects.request = poll_request();
  check_timeout();
  return effects;
}

void SegmentWriter::send_batches(WriterEffects& effects) {
  for (rotate_segments(); sent_batch_count_ < batches_.size(); rotate_segments()) {
    const bool has_segment = !active_segments_.empty() && active_segments_.back().accepts_batches;
    if (!has_segment && !start_segment()) return;
    const RecordBatch& batch = batches_[sent_batch_count_++];
    send_batch(active_segments_.back(), batch, effects);
    sent_sequence_number_ += batch.record_count;
  }
}

void SegmentWriter::send_batch(ActiveSegment& segment, const RecordBatch& batch,
                               WriterEffects& effects) const {
  wire::SegmentPrefix prefix = segment.get_sent_prefix();
  for (ReplicaProgress& progress : segment.replicas) {
    if (progress.synced_size_bytes == prefix.size_bytes()) progress.wait_start_time = time_;
  }
  prefix.set_record_count(prefix.record_count() + batch.record_count);
  wire::Append request;
  *request.mutable_id() = segment.assignment.id();
  request.set_stream_writer_id(stream_writer_id_);
  request.set_first_sequence_number(prefix.first_sequence_number());
  for (ByteSpan remaining = batch.payload.bytes; !remaining.empty();) {
    const ByteSpan chunk = remaining.first(std::min(remaining.size(), kChunkSizeBytes));
    remaining = remaining.subspan(chunk.size());
    request.set_offset(prefix.size_bytes());
    prefix.set_size_bytes(prefix.size_bytes() + chunk.size());
    prefix.set_crc32c(compute_crc32c(chunk, prefix.crc32c()));
    request.set_crc32c(prefix.crc32c());
    request.set_needs_sync(remaining.empty());
    size_t replica_index = 0;
    for (const wire::SegmentReplica& replica : segment.assignment.replicas()) {
      request.set_incarnation(replica.incarnation());
      const AppendTag tag{segment.assignment.index(), replica_index++,
                          request.needs_sync() ? prefix.size_bytes() : 0};
      effects.appends.push_back({replica.address(), request, {chunk, batch.payload.owner}, tag});
    }
  }
  segment.pending_batches.push_back({std::move(prefix), time_});
}

bool SegmentWriter::is_catalog_slow() const {
  return requested_seal_count_ && time_ - request_time_ >= kSlowCatalogThreshold;
}

bool SegmentWriter::is_segment_active(uint64_t segment_index) const {
  return std::ranges::any_of(active_segments_, [&](const ActiveSegment& segment) {
    return segment.assignment.index() == segment_index;
  });
}

void SegmentWriter::rotate_segments() {
  if (active_segments_.empty()) return;
  ActiveSegment& last = active_segments_.back();
  const uint64_t size_bytes = last.get_sent_prefix().size_bytes();
  const bool is_due = last.has_waiting_reader || size_bytes >= options_.segment_size_bytes ||
                      time_ - last.start_time >= options_.segment_duration ||
                      sent_sequence_number_ == segment_end_sequence_number_;
  last.accepts_batches = !is_due || (is_catalog_slow() && spare_segments_.size() <= kReservedSpareCount &&
                                     size_bytes < kMaximumExtendedSizeBytes);
  // Until a seal can be sent, the last segment stays available for an extension.
  while (active_segments_.size() > (requested_seal_count_ ? 1 : 0)) {
    const ActiveSegment& first = active_segments_.front();
    if (first.accepts_batches || !first.pending_batches.empty()) return;
    queue_seal(first.assignment, first.synced);
    active_segments_.pop_front();
  }
}

bool SegmentWriter::start_segment() {
  if (spare_segments_.empty() || time_ < resume_time_) return false;
  ActiveSegment& segment = active_segments_.emplace_back();
  segment.assignment = std::move(spare_segments_.front());
  spare_segments_.pop_front();
  segment.synced.set_first_sequence_number(sent_sequence_number_);
  segment.replicas.resize(segment.assignment.replicas_size());
  segment.start_time = time_;
  return true;
}

void SegmentWriter::queue_seal(const wire::OpenSegment& segment, const wire::SegmentPrefix& prefix) {
  wire::SegmentSeal& seal = seals_.emplace_back();
  seal.set_index(segment.index());
  *seal.mutable_prefix() = prefix;
}

void SegmentWriter::discard_spare_segments(const std::function<bool(const wire::OpenSegment&)>& is_unusable) {
  for (wire::OpenSegment& segment : std::exchange(spare_segments_, {})) {
    if (is_unusable(segment)) {
      queue_seal(segment, {});
    } else {
      spare_segments_.push_back(std::move(segment));
    }
  }
}

void SegmentWriter::handle_append_result(const AppendTag& tag, const Status& status) {
  const auto segment = std::ranges::find_if(active_segments_, [&](const ActiveSegment& candidate) {
    return candidate.assignment.index() == tag.segment_index;
  });
  if (segment == active_segments_.end()) return;
  if (status.code() == ErrorCode::kAborted) {
    // The leader that ordered the fence may have failed before it recorded the recovery.
    is_fenced_ = true;
    return;
  }
  if (!status.ok()) {
    const auto& replica = segment->assignment.replicas(static_cast<int>(tag.replica_index));
    return handle_replica_failure(replica.address().worker_id(), status);
  }
  for (PendingBatch& batch : segment->pending_batches) {
    if (batch.prefix.size_bytes() == tag.synced_size_bytes) batch.sync_delay = time_ - batch.send_time;
  }
  ReplicaProgress& progress = segment->replicas[tag.replica_index];
  progress = {std::max(progress.synced_size_bytes, tag.synced_size_bytes), time_};
  release_synced_batches();
}

void SegmentWriter::release_synced_batches() {
  for (ActiveSegment& segment : active_segments_) {
    const uint64_t durable_size_bytes =
        std::ranges::min(segment.replicas, {}, &ReplicaProgress::synced_size_bytes).synced_size_bytes;
    for (auto& pending = segment.pending_batches; !pending.empty(); pending.pop_front()) {
      if (pending.front().prefix.size_bytes() > durable_size_bytes) return;
      segment.synced = pending.front().prefix;
      synced_sequence_number_ += batches_.front().record_count;
      synced_size_bytes_ += batches_.front().payload.bytes.size();
      batches_.pop_front();
      --sent_batch_count_;
      last_progress_time_ = time_;
      failure_count_ = 0;
      last_error_ = {};
    }
  }
}

void SegmentWriter::abandon_segments() {
  for (const ActiveSegment& segment : std::exchange(active_segments_, {})) {
    queue_seal(segment.assignment, segment.synced);
  }
  sent_batch_count_ = 0;
  sent_sequence_number_ = synced_sequence_number_;
}

void SegmentWriter::handle_replica_failure(uint32_t worker_id, Status error) {
  last_error_ = std::move(error);
  avoidance_end_times_[worker_id] = time_ + kAvoidanceDuration;
  resume_time_ = time_ + std::min(kMaximumBackoff, std::max(failure_count_ - 1, 0) * kRetryInterval);
  ++failure_count_;
  abandon_segments();
  discard_spare_segments([&](const wire::OpenSegment& segment) { return has_replica(segment, worker_id); });
}

bool SegmentWriter::is_lagging(const ActiveSegment& segment, const ReplicaProgress& progress) const {
  const auto batch = std::ranges::find_if(segment.pending_batches, [&](const PendingBatch& candidate) {
    return candidate.prefix.size_bytes() > progress.synced_size_bytes;
  });
  return batch != segment.pending_batches.end() && batch->sync_delay &&
         time_ - batch->send_time >= kLagFactor * *batch->sync_delay + kLagMargin;
}

void SegmentWriter::leave_lagging_replica(WriterEffects& effects) {
  for (const ActiveSegment& segment : active_segments_) {
    size_t replica_index = 0;
    for (const wire::SegmentReplica& replica : segment.assignment.replicas()) {
      if (!is_lagging(segment, segment.replicas[replica_index++])) continue;
      effects.lagging_worker_ids.push_back(replica.address().worker_id());
      avoidance_end_times_[replica.address().worker_id()] = time_ + kAvoidanceDuration;
    }
  }
  const auto has_avoided_replica = [this](const wire::OpenSegment& segment) {
    return std::ranges::any_of(avoidance_end_times_,
                               [&](const auto& entry) { return has_replica(segment, entry.first); });
  };
  // Without a catalog, the spare segments are kept for replicas that fail.
  if (effects.lagging_worker_ids.empty() || is_catalog_slow() ||
      std::ranges::all_of(spare_segments_, has_avoided_replica)) {
    return;
  }
  abandon_segments();
  discard_spare_segments(has_avoided_replica);
}

void SegmentWriter::detect_stalls() {
  const int scale = 1 + failure_count_ / 2;
  for (const ActiveSegment& segment : active_segments_) {
    size_t replica_index = 0;
    for (const wire::SegmentReplica& replica : segment.assignment.replicas()) {
      const ReplicaProgress& progress = segment.replicas[replica_index++];
      if (progress.synced_size_bytes == segment.get_sent_prefix().size_bytes()) continue;
      const Duration wait_duration = time_ - progress.wait_start_time;
      if (wait_duration < scale * kReplicaDiskThreshold &&
          get_silence_(replica.address()) < scale * kReplicaSilenceThreshold) {
        continue;
      }
      const uint32_t worker_id = replica.address().worker_id();
      return handle_replica_failure(
          worker_id,
          make_error(ErrorCode::kUnavailable, "worker {} does not acknowledge appends", worker_id));
    }
  }
}

std::optional<wire::CatalogRequest> SegmentWriter::poll_request() {
  const bool needs_spares = spare_segments_.size() < kSpareSegmentCount && time_ >= placement_retry_time_ &&
                            active_segments_.size() + spare_segments_.size() < kMaximumOpenSegmentCount;
  const bool needs_acknowledgement = acknowledged_sequence_number_ < awaited_sequence_number_ &&
                                     awaited_sequence_number_ <= synced_sequence_number_;
  const bool is_due = phase_ != Phase::kWriting || !seals_.empty() || needs_spares || needs_acknowledgement ||
                      time_ - request_time_ >= kWriterHeartbeatInterval;
  if (requested_seal_count_ || !is_due || time_ < request_retry_time_) return std::nullopt;
  requested_seal_count_ = seals_.size();
  request_time_ = time_;
  reported_sequence_number_ = synced_sequence_number_;

  wire::CatalogRequest request;
  request.set_dataset_name(stream_name_);
  request.set_dataset_id(dataset_id_);
  if (phase_ != Phase::kOpening) {
    fill_update(*request.mutable_update_writer());
    return request;
  }
  wire::OpenWriter& open = *request.mutable_open_writer();
  open.set_writer_name(options_.writer_name);
  open.set_stream_writer_id(stream_writer_id_);
  open.set_previous_stream_writer_id(previous_stream_writer_id_);
  open.set_first_sequence_number(synced_sequence_number_);
  open.set_unacknowledged_record_count(synced_sequence_number_ - acknowledged_sequence_number_);
  return request;
}

void SegmentWriter::fill_update(wire::UpdateWriter& update) {
  update.set_writer_name(options_.writer_name);
  update.set_stream_writer_id(stream_writer_id_);
  update.mutable_seals()->Add(seals_.begin(), seals_.end());
  update.set_open_segment_count(active_segments_.size() + kSpareSegmentCount);
  std::erase_if(avoidance_end_times_, [&](const auto& entry) { return entry.second <= time_; });
  for (const auto& [worker_id, end_time] : avoidance_end_times_) update.add_avoided_worker_ids(worker_id);
  update.set_is_active(std::exchange(was_active_, !batches_.empty()));
  update.set_acknowledged_sequence_number(synced_sequence_number_);
  update.set_confirmed_sequence_number(acknowledged_sequence_number_);
  update.set_next_segment_index(next_segment_index_);
  update.set_is_closing(phase_ == Phase::kClosing);
}

void SegmentWriter::handle_response(const Result<wire::CatalogResponse>& response) {
  const size_t seal_count = std::exchange(requested_seal_count_, std::nullopt).value();
  if (!response.ok()) return handle_refusal(response.status());
  if (std::exchange(acknowledged_sequence_number_, reported_sequence_number_) < reported_sequence_number_)
    last_progress_time_ = time_;
  seals_.erase(seals_.begin(), seals_.begin() + static_cast<ptrdiff_t>(seal_count));
  phase_ = phase_ == Phase::kClosing ? Phase::kClosed : Phase::kWriting;
  if (phase_ == Phase::kWriting) accept_assignment(response->assignment());
}

void SegmentWriter::accept_assignment(const wire::WriterAssignment& assignment) {
  dataset_id_ = assignment.dataset_id();
  if (assignment.has_waiting_reader() && !active_segments_.empty())
    active_segments_.back().has_waiting_reader = true;
  for (const wire::OpenSegment& segment : assignment.segments()) {
    if (segment.index() < next_segment_index_) continue;
    next_segment_index_ = segment.index() + 1;
    spare_segments_.push_back(segment);
  }
  discard_spare_segments([&](const wire::OpenSegment& segment) {
    return contains_value(assignment.stale_segment_indexes(), segment.index());
  });
  if (Status error = to_status(assignment.placement_error()); !error.ok()) {
    last_error_ = std::move(error);
    placement_retry_time_ = time_ + kRetryInterval;
  }
}

void SegmentWriter::handle_refusal(const Status& error) {
  const ErrorCode code = error.code();
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kDeadlineExceeded) {
    last_error_ = error;
    request_retry_time_ = time_ + kRetryInterval;
  } else if (code == ErrorCode::kAborted) {
    is_fenced_ = true;
  } else {
    status_ = error;
  }
}

void SegmentWriter::reopen_writer() {
  abandon_segments();
  seals_.clear();
  spare_segments_.clear();
  next_segment_index_ = 0;
  previous_stream_writer_id_ = std::exchange(stream_writer_id_, std::max<uint64_t>(stream_writer_id_ + 1, 1));
  phase_ = Phase::kOpening;
  is_fenced_ = false;
}

void SegmentWriter::check_timeout() {
  const bool is_awaited = is_close_requested_ || acknowledged_sequence_number_ < awaited_sequence_number_;
  if (batches_.empty() && has_opened() && !is_awaited) last_progress_time_ = time_;
  if (time_ - last_progress_time_ < options_.timeout) return;
  const bool is_disk_full = last_error_.code() == ErrorCode::kResourceExhausted;
  status_ = make_error(is_disk_full ? ErrorCode::kResourceExhausted : ErrorCode::kDeadlineExceeded,
                       "the writer of stream '{}' got no acknowledgement within its timeout of {:g} s: {}",
                       stream_name_, to_seconds(options_.timeout),
                       last_error_.ok() ? "the coordinator does not answer" : last_error_.message());
}

}  // namespace lockstep::storage
