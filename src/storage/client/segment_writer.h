// The protocol of one stream writer (docs/formats/storage.md). A state machine that performs no I/O.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/active_clock.h"
#include "lockstep/stream.h"
#include "proto/storage_control.pb.h"
#include "proto/storage_transfer.pb.h"
#include "storage/format/payload.h"

namespace lockstep::storage {

/// Consecutive whole records in the format of common/record_format.h.
struct RecordBatch {
  Payload payload;
  uint64_t record_count = 0;
};

/// Identifies an append to one replica.
struct AppendTag {
  uint64_t segment_index = 0;
  size_t replica_index = 0;
  uint64_t synced_size_bytes = 0;  ///< What its success shows to be durable.
};

struct WriterEffects {
  struct Append {
    proto::WorkerAddress address;
    wire::Append request;
    Payload payload;
    AppendTag tag;
  };

  std::vector<Append> appends;                  ///< Those to one worker are sent in order.
  std::optional<wire::CatalogRequest> request;  ///< At most one is in flight.
  std::vector<uint32_t> lagging_worker_ids;     ///< Other writers should avoid them too.
};

/// The owner calls poll_effects after each other call, and about every 100 ms.
class SegmentWriter {
 public:
  /// Returns how long a worker has not answered.
  using SilenceFunction = std::function<Duration(const proto::WorkerAddress&)>;

  /// `options.writer_name` is set. `stream_writer_id` is random.
  SegmentWriter(std::string stream_name, StreamWriterOptions options, uint64_t stream_writer_id,
                SilenceFunction get_silence, TimePoint now);

  void add_batch(RecordBatch batch);
  /// Reports to the catalog as soon as the records below `sequence_number` are fsynced, instead of with the
  /// next heartbeat.
  void request_acknowledgement(uint64_t sequence_number) { awaited_sequence_number_ = sequence_number; }
  /// The segment that reaches `sequence_number`, which is the end of a batch, accepts no further batch.
  void request_segment_end(uint64_t sequence_number) { segment_end_sequence_number_ = sequence_number; }
  /// The writer closes once all its batches are acknowledged.
  void request_close();
  void handle_append_result(const AppendTag& tag, const Status& status);
  /// `response` is an error if the request failed or was refused.
  void handle_response(const Result<wire::CatalogResponse>& response);
  WriterEffects poll_effects(TimePoint now);

  /// Every record with a lower sequence number is durable, and the catalog would detect its loss.
  uint64_t get_acknowledged_sequence_number() const { return acknowledged_sequence_number_; }
  /// The bytes that all replicas have fsynced. They also grow while no catalog answers.
  uint64_t get_synced_size_bytes() const { return synced_size_bytes_; }
  /// Whether the appends to a segment can still contribute to an acknowledgement.
  bool is_segment_active(uint64_t segment_index) const;
  bool has_opened() const { return dataset_id_ != 0; }
  bool is_closed() const { return phase_ == Phase::kClosed; }
  /// An error is permanent.
  const Status& get_status() const { return status_; }

 private:
  enum class Phase { kOpening, kWriting, kClosing, kClosed };

  struct ReplicaProgress {
    uint64_t synced_size_bytes = 0;
    Duration wait_start_time{};  ///< For its next answer.
  };

  struct PendingBatch {
    wire::SegmentPrefix prefix;  ///< Up to the end of the batch.
    Duration send_time{};
    std::optional<Duration> sync_delay;  ///< Of the slowest replica that has synced it.
  };

  struct ActiveSegment {
    wire::OpenSegment assignment;
    wire::SegmentPrefix synced;
    std::deque<PendingBatch> pending_batches;
    std::vector<ReplicaProgress> replicas;
    Duration start_time{};
    bool has_waiting_reader = false;
    bool accepts_batches = true;

    const wire::SegmentPrefix& get_sent_prefix() const {
      return pending_batches.empty() ? synced : pending_batches.back().prefix;
    }
  };

  void accept_assignment(const wire::WriterAssignment& assignment);
  void handle_refusal(const Status& error);
  /// Continues as a new writer, once the catalog has recovered the segments of this one.
  void reopen_writer();
  void release_synced_batches();
  /// Ends all active segments at their synced size. Their other batches are sent again.
  void abandon_segments();
  void handle_replica_failure(uint32_t worker_id, Status error);
  void detect_stalls();
  /// Whether the replica's oldest unsynced batch has taken much longer than on the other replicas.
  bool is_lagging(const ActiveSegment& segment, const ReplicaProgress& progress) const;
  void leave_lagging_replica(WriterEffects& effects);
  bool is_catalog_slow() const;
  void rotate_segments();
  bool start_segment();
  void queue_seal(const wire::OpenSegment& segment, const wire::SegmentPrefix& prefix);
  void discard_spare_segments(const std::function<bool(const wire::OpenSegment&)>& is_unusable);
  void send_batches(WriterEffects& effects);
  void send_batch(ActiveSegment& segment, const RecordBatch& batch, WriterEffects& effects) const;
  std::optional<wire::CatalogRequest> poll_request();
  void fill_update(wire::UpdateWriter& update);
  void check_timeout();

  const std::string stream_name_;
  const StreamWriterOptions options_;
  const SilenceFunction get_silence_;
  uint64_t stream_writer_id_;
  uint64_t previous_stream_writer_id_ = 0;
  uint64_t dataset_id_ = 0;
  Phase phase_ = Phase::kOpening;
  bool is_close_requested_ = false;
  bool is_fenced_ = false;
  Status status_;

  std::deque<RecordBatch> batches_;  ///< Those that a replica has not yet fsynced.
  size_t sent_batch_count_ = 0;
  uint64_t acknowledged_sequence_number_;
  uint64_t reported_sequence_number_ = 0;  ///< In the latest request to the catalog.
  uint64_t awaited_sequence_number_ = 0;
  uint64_t synced_sequence_number_;
  uint64_t sent_sequence_number_;
  std::optional<uint64_t> segment_end_sequence_number_;
  uint64_t synced_size_bytes_ = 0;

  // A segment moves through these three queues.
  std::deque<wire::OpenSegment> spare_segments_;
  std::deque<ActiveSegment> active_segments_;
  std::deque<wire::SegmentSeal> seals_;
  uint64_t next_segment_index_ = 0;

  ActiveClock clock_;
  Duration time_{};  ///< The active time of the latest poll.
  Duration last_progress_time_{};
  Duration resume_time_{};  ///< No segment starts before it.
  int failure_count_ = 0;   ///< Since the last acknowledgement.
  Status last_error_;
  std::map<uint32_t, Duration> avoidance_end_times_;  ///< By worker.

  std::optional<size_t> requested_seal_count_;  ///< Set while a request is in flight.
  Duration request_time_{};
  Duration request_retry_time_{};
  Duration placement_retry_time_{};
  bool was_active_ = false;  ///< Since the last update.
};

}  // namespace lockstep::storage
