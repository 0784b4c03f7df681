#include "storage/catalog/open_stream.h"

#include "common/error_message.h"
#include "storage/catalog/catalog_records.h"
#include "storage/format/containers.h"
#include "storage/format/stream_limits.h"

namespace lockstep::storage {
namespace {

constexpr std::string_view kMissingRecordsCause = "has no replica with all acknowledged records";
constexpr size_t kMaximumWriterNameSizeBytes = 255;
constexpr size_t kMaximumWriterNameCount = 10'000;
constexpr size_t kMaximumSegmentCount = 500'000;
/// Longer than the lease of a failed writer and the recovery of its segments.
constexpr Duration kWaitingReadTimeout = std::chrono::seconds(15);

/// Whether the writer has had responses whose changes `record` lacks, as after a restore from a backup.
bool is_ahead_of_record(const wire::UpdateWriter& request, const wire::WriterRecord& record) {
  return request.confirmed_sequence_number() > record.acknowledged_sequence_number() ||
         request.next_segment_index() > record.next_segment_index() ||
         std::ranges::any_of(request.seals(), [&](const wire::SegmentSeal& seal) {
           return seal.index() >= record.next_segment_index();
         });
}

Status make_fenced_writer_error(std::string_view stream_name) {
  return make_error(ErrorCode::kAborted, "the writer of stream '{}' is fenced", stream_name);
}

}  // namespace

Status make_sealed_stream_error(std::string_view name) {
  return make_error(ErrorCode::kFailedPrecondition, "stream '{}' is sealed", name);
}

OpenStream::OpenStream(CatalogContext& context, BlockTable& blocks, DatasetTable& datasets,
                       DatasetEntry& dataset)
    : context_(context),
      blocks_(blocks),
      datasets_(datasets),
      dataset_(dataset),
      last_activity_time_(context.uptime) {}

void OpenStream::restore_writer(const wire::WriterRecord& record) {
  writers_[record.name()].record = record;
  for (const wire::OpenSegment& segment : record.segments()) {
    blocks_.set_open_segment(to_block_key(segment.id()), true);
  }
}

bool OpenStream::lacks_segment_replicas() const {
  return std::ranges::any_of(writers_, [this](const auto& entry) {
    const wire::WriterRecord& record = entry.second.record;
    return record.next_sequence_number() < record.acknowledged_sequence_number() &&
           std::ranges::none_of(record.segments(), [this](const wire::OpenSegment& segment) {
             const BlockEntry* block = blocks_.find_block(to_block_key(segment.id()));
             return block != nullptr && !block->replicas.empty();
           });
  });
}

Status OpenStream::check_open_request(const wire::OpenWriter& request) const {
  const std::string& stream_name = dataset_.record.name();
  if (dataset_.record.state() != wire::DATASET_STATE_OPEN) return make_sealed_stream_error(stream_name);
  if (request.writer_name().size() > kMaximumWriterNameSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "writer_name has {} bytes; the limit is {} bytes",
                      request.writer_name().size(), kMaximumWriterNameSizeBytes);
  }
  const Writer* writer = find_value(writers_, request.writer_name());
  if (writer == nullptr && writers_.size() >= kMaximumWriterNameCount) {
    return make_error(ErrorCode::kResourceExhausted, "stream '{}' has reached the limit of {} writer names",
                      stream_name, kMaximumWriterNameCount);
  }
  if (writer != nullptr && writer->record.has_missing_records() && !writer->recoveries)
    return make_data_loss_error(*writer, kMissingRecordsCause);
  if (writer == nullptr || request.previous_stream_writer_id() == 0) return {};
  // The fence for a waiting replacement makes a live predecessor resume, which must not displace it.
  const uint64_t owner_id =
      writer->successor ? writer->successor->first.stream_writer_id() : writer->record.stream_writer_id();
  if (owner_id != request.previous_stream_writer_id() && owner_id != request.stream_writer_id()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another writer with writer_name '{}' has replaced this writer of stream '{}'",
                      request.writer_name(), stream_name);
  }
  return {};
}

void OpenStream::open_writer(const wire::OpenWriter& request, Responder respond) {
  if (Status status = check_open_request(request); !status.ok()) return respond(std::move(status));
  const auto [entry, is_new] = writers_.try_emplace(request.writer_name());
  Writer& writer = entry->second;
  if (is_new) {
    writer.record.set_name(request.writer_name());
    writer.record.set_index(writers_.size() - 1);
    writer.record.set_generation(dataset_.record.creation_generation());
  } else if (writer.record.stream_writer_id() == request.stream_writer_id()) {
    // A repeated request. If the lease has expired meanwhile, the writer's first update tells it so.
    writer.last_update_time = context_.uptime;
    return respond(make_assignment(writer, {}));
  }
  if (!writer.record.is_open()) return respond(admit_writer(writer, request));
  if (writer.successor) {
    writer.successor->second(make_error(ErrorCode::kFailedPrecondition,
                                        "another writer is opening writer_name '{}'", request.writer_name()));
  }
  writer.successor.emplace(request, std::move(respond));
  start_recovery(writer);
  advance_recovery(writer);
}

Result<wire::CatalogResponse> OpenStream::admit_writer(Writer& writer, const wire::OpenWriter& request) {
  wire::WriterRecord& record = writer.record;
  const uint64_t sequence_number = request.first_sequence_number();
  if (request.previous_stream_writer_id() != 0 && sequence_number > record.next_sequence_number()) {
    const bool is_restored = record.generation() < context_.generation;
    Status error = make_data_loss_error(
        writer, is_restored ? "was restored from a backup" : "has no replica with all fsynced records");
    // The writer knows of acknowledgements that the catalog lacks only if the metadata store has lost writes.
    // Readers must learn of that, unless an operator has accepted the loss.
    if (!is_restored && !dataset_.record.has_error() &&
        sequence_number - record.next_sequence_number() > request.unacknowledged_record_count()) {
      *dataset_.record.mutable_error() = to_proto(error);
      datasets_.store_record(dataset_);
    }
    store_writer(writer, {}, {});
    return error;
  }
  if (record.first_sequence_number() == record.next_sequence_number()) {
    record.set_first_sequence_number(sequence_number);
    record.set_next_sequence_number(sequence_number);
  } else if (sequence_number < record.first_sequence_number() ||
             sequence_number > record.next_sequence_number()) {
    // Deduplication keeps one interval of sequence numbers for each name.
    return make_error(ErrorCode::kInvalidArgument,
                      "first_sequence_number is {}, but writer_name '{}' must continue between {} and {}",
                      sequence_number, record.name(), record.first_sequence_number(),
                      record.next_sequence_number());
  }
  record.set_stream_writer_id(request.stream_writer_id());
  record.set_is_open(true);
  record.set_generation(context_.generation);
  record.set_acknowledged_sequence_number(sequence_number);
  writer.last_update_time = context_.uptime;
  const Status placement_status =
      assign_segments(writer, kSpareSegmentCount, to_vector(request.avoided_worker_ids()));
  store_writer(writer, {}, {});
  return make_assignment(writer, placement_status);
}

Status OpenStream::assign_segments(Writer& writer, size_t count,
                                   const std::vector<uint32_t>& avoided_worker_ids) {
  if (dataset_.part_count >= kMaximumSegmentCount) {
    return make_error(ErrorCode::kResourceExhausted, "the stream has reached the limit of {} segments",
                      kMaximumSegmentCount);
  }
  const ReplicationPolicy policy = datasets_.get_policy(dataset_);
  while (std::cmp_less(writer.record.segments_size(), std::min(count, kMaximumOpenSegmentCount))) {
    const auto targets = context_.workers.select_targets({.replication_factor = policy.replication_factor,
                                                          .target_count = policy.replication_factor,
                                                          .required_labels = policy.required_labels,
                                                          .avoided_worker_ids = avoided_worker_ids});
    if (targets.size() < policy.replication_factor) {
      return make_error(
          ErrorCode::kUnavailable,
          "a segment needs {} failure domains, but {} have a live worker with the required labels",
          policy.replication_factor, targets.size());
    }
    const BlockKey key{dataset_.id, context_.generate_id()};
    wire::OpenSegment& segment = *writer.record.add_segments();
    segment.set_index(writer.record.next_segment_index());
    writer.record.set_next_segment_index(segment.index() + 1);
    *segment.mutable_id() = to_block_id(key);
    for (const WorkerEntry* target : targets) {
      wire::SegmentReplica& replica = *segment.add_replicas();
      *replica.mutable_address() = target->address;
      replica.set_incarnation(target->incarnation);
      replica.set_disk_id(target->disk_id);
    }
    blocks_.set_open_segment(key, true);
  }
  return {};
}

wire::CatalogResponse OpenStream::make_assignment(const Writer& writer,
                                                  const Status& placement_status) const {
  wire::CatalogResponse response;
  wire::WriterAssignment& assignment = *response.mutable_assignment();
  assignment.set_dataset_id(dataset_.id);
  *assignment.mutable_segments() = writer.record.segments();
  *assignment.mutable_placement_error() = to_proto(placement_status);
  assignment.set_has_waiting_reader(!waiting_reads_.empty());
  const auto is_stale = [&](const wire::SegmentReplica& replica) {
    const WorkerEntry* worker = context_.workers.find_worker({replica.address().worker_id()});
    // A new leader has not heard from every live worker yet.
    if (worker == nullptr) return context_.uptime >= context_.options.repair_delay;
    return context_.workers.is_draining(worker->get_id()) || worker->has_failed_disk ||
           (worker->has_inventory && worker->incarnation != replica.incarnation());
  };
  for (const wire::OpenSegment& segment : assignment.segments()) {
    if (std::any_of(segment.replicas().begin(), segment.replicas().end(), is_stale)) {
      assignment.add_stale_segment_indexes(segment.index());
    }
  }
  return response;
}

Result<wire::CatalogResponse> OpenStream::update_writer(const wire::UpdateWriter& request) {
  Writer* writer = find_value(writers_, request.writer_name());
  if (writer == nullptr || writer->record.stream_writer_id() != request.stream_writer_id() ||
      !writer->record.is_open() || writer->recoveries || writer->record.has_missing_records()) {
    return make_fenced_writer_error(dataset_.record.name());
  }
  if (is_ahead_of_record(request, writer->record)) {
    start_recovery(*writer);
    return make_fenced_writer_error(dataset_.record.name());
  }
  writer->last_update_time = context_.uptime;
  const bool has_new_records =
      request.acknowledged_sequence_number() > writer->record.acknowledged_sequence_number();
  if (has_new_records)
    writer->record.set_acknowledged_sequence_number(request.acknowledged_sequence_number());
  if (request.is_active()) {
    last_activity_time_ = context_.uptime;
    has_records_ = true;
  }

  wire::PartsRecord parts;
  std::vector<BlockKey> closed_keys;
  auto& segments = *writer->record.mutable_segments();
  for (const wire::SegmentSeal& seal : request.seals()) {
    const auto segment = std::find_if(segments.begin(), segments.end(), [&](const auto& candidate) {
      return candidate.index() == seal.index();
    });
    if (segment == segments.end()) continue;  // A repeated request.
    proto::BlockRef block = make_segment_reference(*segment, seal.prefix());
    for (const auto& replica : segment->replicas()) block.add_worker_ids(replica.address().worker_id());
    add_part(*writer, std::move(block), seal.prefix(), parts);
    closed_keys.push_back(to_block_key(segment->id()));
    // If this seal does not become durable, the next recovery may find a copy of the segment.
    blocks_.set_first_sequence_number(closed_keys.back(), seal.prefix().first_sequence_number());
    segments.erase(segment);
  }
  if (request.is_closing() &&
      writer->record.next_sequence_number() < writer->record.acknowledged_sequence_number()) {
    // The segments that a close would discard hold acknowledged records.
    store_writer(*writer, std::move(parts), std::move(closed_keys));
    start_recovery(*writer);
    return make_fenced_writer_error(dataset_.record.name());
  }
  if (request.is_closing()) {
    close_writer(*writer, std::move(parts), std::move(closed_keys));
    return wire::CatalogResponse();
  }
  const int previous_segment_count = segments.size();
  const Status placement_status =
      assign_segments(*writer, request.open_segment_count(), to_vector(request.avoided_worker_ids()));
  if (has_new_records || !closed_keys.empty() || segments.size() != previous_segment_count) {
    store_writer(*writer, std::move(parts), std::move(closed_keys));
  }
  return make_assignment(*writer, placement_status);
}

void OpenStream::add_part(Writer& writer, proto::BlockRef block, const wire::SegmentPrefix& prefix,
                          wire::PartsRecord& parts) const {
  const uint64_t next_sequence_number = writer.record.next_sequence_number();
  const uint64_t end_sequence_number = prefix.first_sequence_number() + prefix.record_count();
  // Acknowledgements are cumulative, so no record after a gap was acknowledged. Keeping such records would
  // make the records of the gap look like duplicates when a successor repeats them.
  if (prefix.first_sequence_number() > next_sequence_number || end_sequence_number <= next_sequence_number) {
    return;
  }
  writer.record.set_next_sequence_number(end_sequence_number);
  const uint64_t part_index = dataset_.part_count + parts.parts_size();
  proto::Part& part = *parts.add_parts();
  *part.mutable_block() = std::move(block);
  part.add_section_keys(part_index);
  part.add_section_sizes_bytes(prefix.size_bytes());
  part.add_section_record_counts(prefix.record_count());
  part.add_section_crc32cs(prefix.crc32c());
  part.set_duplicate_record_count(next_sequence_number - prefix.first_sequence_number());
}

void OpenStream::store_writer(const Writer& writer, wire::PartsRecord parts,
                              std::vector<BlockKey> closed_keys) {
  datasets_.append_parts(dataset_, std::move(parts), {.puts = {make_writer_put(dataset_.id, writer.record)}});
  release_segments(std::move(closed_keys));
}

void OpenStream::close_writer(Writer& writer, wire::PartsRecord parts, std::vector<BlockKey> closed_keys) {
  for (const auto& segment : writer.record.segments()) closed_keys.push_back(to_block_key(segment.id()));
  writer.record.clear_segments();
  writer.record.set_is_open(false);
  store_writer(writer, std::move(parts), std::move(closed_keys));
}

void OpenStream::release_segments(std::vector<BlockKey> keys) {
  context_.log.submit_barrier([&blocks = blocks_, keys = std::move(keys)] {
    for (const BlockKey key : keys) blocks.set_open_segment(key, false);
  });
}

void OpenStream::start_recovery(Writer& writer) {
  if (writer.recoveries) return;
  ++recovering_writer_count_;
  writer.recovery_inventory_count = context_.workers.get_inventory_count();
  writer.recoveries.emplace();
  for (const wire::OpenSegment& segment : writer.record.segments()) {
    writer.recoveries->emplace_back(context_, blocks_, segment, writer.record,
                                    datasets_.get_policy(dataset_));
  }
}

void OpenStream::handle_fenced_segment(WorkerId worker_id, const wire::FencedSegment& answer) {
  for (auto& [name, writer] : writers_) {
    if (!writer.recoveries) continue;
    for (SegmentRecovery& recovery : *writer.recoveries) recovery.handle_answer(worker_id, answer);
  }
}

void OpenStream::advance_recovery(Writer& writer) {
  bool is_complete = true;
  for (SegmentRecovery& recovery : *writer.recoveries) is_complete &= recovery.advance_recovery();
  if (!is_complete) return;

  wire::PartsRecord parts;
  int segment_index = 0;
  const uint64_t sealed_sequence_number = writer.record.next_sequence_number();
  for (const SegmentRecovery& recovery : *writer.recoveries) {
    const wire::OpenSegment& segment = writer.record.segments(segment_index++);
    add_part(writer, make_segment_reference(segment, recovery.get_prefix()), recovery.get_prefix(), parts);
  }
  const bool has_missing_records =
      writer.record.next_sequence_number() < writer.record.acknowledged_sequence_number();
  const bool had_missing_records = writer.record.has_missing_records();
  writer.record.set_has_missing_records(has_missing_records);
  if (has_missing_records) {
    // The segments stay open, and therefore on their disks, for the next recovery.
    writer.record.set_next_sequence_number(sealed_sequence_number);
    update_missing_records_error();
    if (!had_missing_records) {
      store_writer(writer, {}, {});
      writer.recovery_inventory_count = 0;  // This recovery may not have asked every holder.
    }
  } else {
    if (!parts.parts().empty()) last_activity_time_ = context_.uptime;
    close_writer(writer, std::move(parts), {});
  }
  writer.recoveries.reset();
  --recovering_writer_count_;
  if (auto successor = std::exchange(writer.successor, std::nullopt)) {
    open_writer(successor->first, std::move(successor->second));
  }
}

Status OpenStream::make_data_loss_error(const Writer& writer, std::string_view cause) const {
  return make_error(ErrorCode::kDataLoss,
                    "stream '{}' {}; records of writer '{}' from sequence number {} on may be missing",
                    dataset_.record.name(), cause, writer.record.name(),
                    writer.record.next_sequence_number());
}

void OpenStream::update_missing_records_error() {
  const auto entry = std::ranges::find_if(
      writers_, [](const auto& candidate) { return candidate.second.record.has_missing_records(); });
  const Status error =
      entry == writers_.end() ? Status() : make_data_loss_error(entry->second, kMissingRecordsCause);
  if (error.message() == dataset_.record.missing_records_error().message()) return;
  dataset_.record.clear_missing_records_error();
  if (!error.ok()) *dataset_.record.mutable_missing_records_error() = to_proto(error);
  datasets_.store_record(dataset_);
}

void OpenStream::wait_for_acknowledged_records(std::function<void(Status)> on_sealed) {
  WaitingRead read{.deadline = context_.uptime + kWaitingReadTimeout, .on_sealed = std::move(on_sealed)};
  for (const auto& [name, writer] : writers_)
    read.end_sequence_numbers[name] = writer.record.acknowledged_sequence_number();
  waiting_reads_.push_back(std::move(read));
  answer_waiting_reads();
}

void OpenStream::answer_waiting_reads() {
  waiting_reads_.remove_if([this](WaitingRead& read) {
    std::erase_if(read.end_sequence_numbers, [this](const auto& entry) {
      const wire::WriterRecord& record = writers_.at(entry.first).record;
      return !record.is_open() || record.has_missing_records() ||
             record.next_sequence_number() >= entry.second;
    });
    if (read.end_sequence_numbers.empty()) {
      read.on_sealed({});
      return true;
    }
    if (context_.uptime < read.deadline) return false;
    const auto& [name, end_sequence_number] = *read.end_sequence_numbers.begin();
    const DatasetView* view = datasets_.find_view(dataset_.record.name());
    read.on_sealed(make_error(
        ErrorCode::kUnavailable,
        "the acknowledged records {} to {} of writer '{}' of stream '{}' are not readable yet: {}",
        writers_.at(name).record.next_sequence_number(), end_sequence_number - 1, name,
        dataset_.record.name(),
        view != nullptr && !view->wait_reason.empty() ? view->wait_reason
                                                      : "their segments are not sealed or recovered"));
    return true;
  });
}

void OpenStream::report_stalled_recoveries() {
  Status stream_status;
  for (auto& [name, writer] : writers_) {
    if (!writer.recoveries) continue;
    for (const SegmentRecovery& recovery : *writer.recoveries) {
      const Status status = recovery.check_progress();
      if (status.ok()) continue;
      stream_status = status.with_context(fmt::format("stream '{}'", dataset_.record.name()));
      if (const auto successor = std::exchange(writer.successor, std::nullopt))
        successor->second(stream_status);
    }
  }
  datasets_.set_wait_reason(dataset_, stream_status.message());
  if (stream_status.ok()) return;
  for (const Responder& respond : std::exchange(seal_responders_, {})) respond(stream_status);
}

void OpenStream::seal_stream(Responder respond) {
  if (is_sealed()) return respond(wire::CatalogResponse());
  seal_responders_.push_back(std::move(respond));
  set_state(wire::DATASET_STATE_SEALING);
}

bool OpenStream::is_idle() const {
  const double timeout_seconds = dataset_.record.idle_timeout_seconds();
  if (timeout_seconds == 0 || (!has_records_ && dataset_.part_count == 0)) return false;
  // An open writer may have appended since its last update, so each must confirm the whole interval.
  const Duration idle_time = last_activity_time_ + from_seconds(timeout_seconds);
  return context_.uptime >= idle_time && std::ranges::all_of(writers_, [&](const auto& entry) {
           return !entry.second.record.is_open() || entry.second.last_update_time >= idle_time;
         });
}

void OpenStream::advance_stream() {
  if (!is_sealed() && is_idle()) set_state(wire::DATASET_STATE_SEALING);
  const bool is_sealing = dataset_.record.state() == wire::DATASET_STATE_SEALING;
  bool has_open_writer = false;
  for (auto& [name, writer] : writers_) {
    if (!writer.record.is_open()) continue;
    const bool is_recovery_due =
        writer.record.has_missing_records()
            ? writer.recovery_inventory_count != context_.workers.get_inventory_count()
            : is_sealing || context_.uptime >= writer.last_update_time + kWriterLeaseDuration;
    if (is_recovery_due) start_recovery(writer);
    if (writer.recoveries) advance_recovery(writer);
    has_open_writer |= writer.record.is_open() && !writer.record.has_missing_records();
  }
  if (has_missing_records()) update_missing_records_error();
  answer_waiting_reads();
  report_stalled_recoveries();
  if (!is_sealing || has_open_writer) return;
  set_state(wire::DATASET_STATE_SEALED);
  for (const Responder& respond : std::exchange(seal_responders_, {})) respond(wire::CatalogResponse());
}

void OpenStream::set_state(wire::DatasetState state) {
  if (dataset_.record.state() == state) return;
  dataset_.record.set_state(state);
  datasets_.store_record(dataset_);
}

void OpenStream::abandon_stream(const Status& error) {
  std::vector<BlockKey> keys;
  for (const auto& [name, writer] : writers_) {
    for (const auto& segment : writer.record.segments()) keys.push_back(to_block_key(segment.id()));
    if (writer.successor) writer.successor->second(error);
  }
  release_segments(std::move(keys));
  for (const Responder& respond : seal_responders_) respond(error);
  for (const WaitingRead& read : waiting_reads_) read.on_sealed(error);
}

}  // namespace lockstep::storage
