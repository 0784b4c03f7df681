#include "ptycho/pipeline/part_upload.h"

#include "ptycho/control/tail_divider.h"
#include "ptycho/gateway/captured_message.h"
#include "ptycho/job/stored_scan.h"

namespace lockstep::ptycho {
namespace {

/// A failed writer is opened again, so this only bounds the delay until its error is reported.
constexpr Duration kWriterTimeout = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
/// Each request for an acknowledgement costs a metadata transaction.
constexpr Duration kAcknowledgementInterval = std::chrono::milliseconds(200);

/// One attempt to upload a part to one stream.
class PartUpload {
 public:
  PartUpload(ForwardingContext& context, PartId id, std::string stream_name)
      : context_(context), id_(id), stream_name_(std::move(stream_name)) {}
  PartUpload(const PartUpload&) = delete;

  ~PartUpload() {
    if (writer_) writer_->abandon();
  }

  /// Returns kCancelled if the part no longer needs this upload.
  Status upload_records() {
    std::unique_lock lock(context_.mutex);
    uint64_t next_number = context_.table.get_acknowledged_sequence_number(id_);
    lock.unlock();
    for (bool is_open = true; is_open;) {
      LOCKSTEP_ASSIGN_OR_RETURN(const Part part, wait_for_records(next_number));
      LOCKSTEP_RETURN_IF_ERROR(copy_records(part, std::exchange(next_number, part.end_sequence_number)));
      record_acknowledgement();
      is_open = part.is_open();
    }
    LOCKSTEP_RETURN_IF_ERROR(close_writer());
    update_table(&PartTable::handle_part_stored);
    // The positions are readable without the seal.
    if (context_.content == SpoolContent::kPositions) std::ignore = context_.client.seal_stream(stream_name_);
    return {};
  }

  void update_table(void (PartTable::*handle_event)(PartId)) {
    const std::lock_guard lock(context_.mutex);
    (context_.table.*handle_event)(id_);
    context_.upload_errors.erase(id_);
    context_.changed.notify_all();
    context_.report_signal.notify_waiters();
  }

 private:
  Result<Part> wait_for_records(uint64_t next_number) {
    std::unique_lock lock(context_.mutex);
    const Part* part = nullptr;
    context_.changed.wait_for(lock, kAcknowledgementInterval, [&] {
      part = context_.is_closing ? nullptr : context_.table.find_part(id_);
      return part == nullptr || !part->is_open() || part->end_sequence_number > next_number;
    });
    if (part == nullptr) return Status(ErrorCode::kCancelled, "the part was released");
    return *part;
  }

  Status copy_records(const Part& part, uint64_t next_number) {
    while (next_number < part.end_sequence_number) {
      const uint64_t first_number = next_number;
      const Result<uint64_t> read =
          context_.spool.read_records(first_number, {}, [&](const SpoolRecord& record) {
            check_skipped_records(next_number, std::min(record.sequence_number, part.end_sequence_number));
            next_number = record.sequence_number + 1;
            if (next_number > part.end_sequence_number)
              return Status(ErrorCode::kCancelled, "end of the part");
            return copy_record(part, record);
          });
      if (next_number > part.end_sequence_number) break;
      LOCKSTEP_RETURN_IF_ERROR(read.status());
      if (next_number == first_number) break;  // The spool has no later record.
      record_acknowledgement();
    }
    check_skipped_records(next_number, part.end_sequence_number);
    return {};
  }

  /// The spool lacks these records. They were released before a restart, or else they are lost.
  void check_skipped_records(uint64_t first_number, uint64_t end_number) {
    if (first_number >= end_number || context_.spool.get_statistics().released_sequence_number >= end_number)
      return;
    const std::lock_guard lock(context_.mutex);
    context_.table.handle_record_lost(id_);
    context_.loss_warning = fmt::format("its spool has lost messages of {} to a disk fault", stream_name_);
  }

  Status copy_record(const Part& part, const SpoolRecord& record) {
    if (record.kind == SpoolRecordKind::kCorrupt) {
      check_skipped_records(record.sequence_number, record.sequence_number + 1);
      return {};
    }
    if (record.kind == SpoolRecordKind::kPosition)
      return append_record(record.sequence_number, record.payload);
    if (context_.content == SpoolContent::kPositions || record.kind == SpoolRecordKind::kSeriesEnd) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const CapturedMessage message, parse_captured_message(record.payload));
    if (record.kind == SpoolRecordKind::kFrame) {
      LOCKSTEP_RETURN_IF_ERROR(append_record(record.sequence_number, message.body));
      if (tail_divider_.should_end_segment(part, message.frame_index)) writer_->end_segment();
      return {};
    }
    if (part.is_start_stored) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanMetadata metadata, decode_scan_metadata(message.body));
    LOCKSTEP_RETURN_IF_ERROR(
        StoredScan(context_.client, stream_name_)
            .append_description_record(encode_metadata_record(metadata), context_.replica_labels));
    update_table(&PartTable::handle_start_stored);
    return {};
  }

  Status append_record(uint64_t sequence_number, ByteSpan record) {
    if (!writer_ || sequence_number != writer_sequence_number_)
      LOCKSTEP_RETURN_IF_ERROR(open_writer(sequence_number));
    writer_sequence_number_ = sequence_number + 1;
    return writer_->append_record(record).status();
  }

  /// A record has its spool's sequence number in the stream, so a repeated upload adds no duplicate.
  Status open_writer(uint64_t sequence_number) {
    LOCKSTEP_RETURN_IF_ERROR(close_writer());
    if (context_.content == SpoolContent::kPositions)
      LOCKSTEP_RETURN_IF_ERROR(
          context_.client.create_stream(stream_name_, {.required_labels = context_.replica_labels}));
    const auto open_named_writer = [&](uint64_t name_number) {
      return context_.client.open_stream_writer(
          stream_name_, {.writer_name = fmt::format("{:016x}-{}", id_.spool_id, name_number),
                         .first_sequence_number = sequence_number,
                         .timeout = kWriterTimeout});
    };
    auto writer = open_named_writer(id_.first_sequence_number);
    // A writer name allows no gap, which a corrupt spool record leaves.
    if (writer.status().code() == ErrorCode::kInvalidArgument) writer = open_named_writer(sequence_number);
    LOCKSTEP_ASSIGN_OR_RETURN(writer_, std::move(writer));
    return {};
  }

  Status close_writer() {
    if (writer_) LOCKSTEP_RETURN_IF_ERROR(writer_->close());
    writer_.reset();
    return {};
  }

  void record_acknowledgement() {
    if (!writer_ || Clock::now() < next_acknowledgement_time_) return;
    next_acknowledgement_time_ = Clock::now() + kAcknowledgementInterval;
    const uint64_t end_number = writer_->get_acknowledged_sequence_number();
    const std::lock_guard lock(context_.mutex);
    if (end_number > context_.table.get_acknowledged_sequence_number(id_)) context_.upload_errors.erase(id_);
    context_.table.handle_acknowledgement(id_, end_number);
  }

  ForwardingContext& context_;
  const PartId id_;
  const std::string stream_name_;
  std::unique_ptr<StreamWriter> writer_;
  uint64_t writer_sequence_number_ = 0;  ///< Of the next record of `writer_`.
  TailDivider tail_divider_;
  TimePoint next_acknowledgement_time_ = Clock::now() + kAcknowledgementInterval;
};

}  // namespace

void upload_part(ForwardingContext& context, PartId id) {
  std::unique_lock lock(context.mutex);
  const auto is_finished = [&] {
    const Part* part = context.table.find_part(id);
    return context.is_closing || part == nullptr || part->is_stored;
  };
  std::map<std::string, TimePoint> refusal_times;  // Of the first refusal by each sealed stream.
  while (!is_finished()) {
    const std::string stream_name = context.table.get_upload_stream(id);
    if (!stream_name.empty()) {
      lock.unlock();
      const Status status = PartUpload(context, id, stream_name).upload_records();
      lock.lock();
      // A sealed scan gets a new route. Only an earlier upload of this part seals a stream of positions.
      if (status.code() != ErrorCode::kFailedPrecondition) {
        context.upload_errors[id] = fmt::format("cannot forward to {}: {}", stream_name, status.message());
      } else if (context.content == SpoolContent::kPositions) {
        context.table.handle_part_stored(id);
      } else if (Clock::now() >
                 refusal_times.try_emplace(stream_name, Clock::now()).first->second + kWriterTimeout) {
        context.upload_errors[id] = fmt::format("{} refuses its frames: {}", stream_name, status.message());
      }
    }
    context.changed.wait_for(lock, kRetryDelay, [&] {
      return is_finished() || context.table.get_upload_stream(id) != stream_name;
    });
  }
  context.upload_errors.erase(id);
}

}  // namespace lockstep::ptycho
