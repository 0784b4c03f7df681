// The catalog's state of one stream that is not sealed: its writers and their open segments.
#pragma once

#include <list>

#include "storage/catalog/dataset_table.h"
#include "storage/catalog/segment_recovery.h"

namespace lockstep::storage {

/// Sends a response once all mutations that precede the call have applied.
using Responder = std::function<void(Result<wire::CatalogResponse>)>;

Status make_sealed_stream_error(std::string_view name);

class OpenStream {
 public:
  OpenStream(CatalogContext& context, BlockTable& blocks, DatasetTable& datasets, DatasetEntry& dataset);

  void restore_writer(const wire::WriterRecord& record);

  void open_writer(const wire::OpenWriter& request, Responder respond);
  Result<wire::CatalogResponse> update_writer(const wire::UpdateWriter& request);
  /// Recovers the segments of all open writers, and then seals the stream and responds.
  void seal_stream(Responder respond);
  /// Calls `on_sealed` once the sealed segments hold all records that are acknowledged now, or with an error.
  void wait_for_acknowledged_records(std::function<void(Status)> on_sealed);
  void handle_fenced_segment(WorkerId worker_id, const wire::FencedSegment& answer);
  /// Expires writers, advances recoveries and seals the stream when that is due.
  void advance_stream();
  /// Gives up the open segments and fails the waiting requests, after the dataset's deletion was submitted.
  void abandon_stream(const Status& error);

  bool is_sealed() const { return dataset_.record.state() == wire::DATASET_STATE_SEALED; }
  /// Such a stream keeps its writers, even if it is sealed, until the records return.
  bool has_missing_records() const { return dataset_.record.has_missing_records_error(); }
  const DatasetEntry& get_dataset() const { return dataset_; }
  bool has_writer_records() const { return !writers_.empty(); }
  /// Whether a writer has acknowledged records in open segments, and none of these has a known replica.
  bool lacks_segment_replicas() const;
  bool has_recovery() const { return recovering_writer_count_ > 0; }

 private:
  struct Writer {
    wire::WriterRecord record;
    Duration last_update_time{};
    /// While the writer is being recovered: one element for each of `record.segments`.
    std::optional<std::list<SegmentRecovery>> recoveries;
    /// The writer of the same name that waits for the recovery.
    std::optional<std::pair<wire::OpenWriter, Responder>> successor;
    uint64_t recovery_inventory_count = 0;  ///< Of the WorkerTable, when the last recovery started.
  };

  struct WaitingRead {
    std::map<std::string, uint64_t> end_sequence_numbers;  ///< By writer name.
    Duration deadline{};
    std::function<void(Status)> on_sealed;
  };

  Status check_open_request(const wire::OpenWriter& request) const;
  Result<wire::CatalogResponse> admit_writer(Writer& writer, const wire::OpenWriter& request);
  Status assign_segments(Writer& writer, size_t count, const std::vector<uint32_t>& avoided_worker_ids);
  wire::CatalogResponse make_assignment(const Writer& writer, const Status& placement_status) const;
  /// Adds the records of `prefix` that continue the writer's sequence, if it has any, to `parts`.
  void add_part(Writer& writer, proto::BlockRef block, const wire::SegmentPrefix& prefix,
                wire::PartsRecord& parts) const;
  /// Persists the writer and `parts` atomically, and then ends the protection of the `closed_keys`.
  void store_writer(const Writer& writer, wire::PartsRecord parts, std::vector<BlockKey> closed_keys);
  void close_writer(Writer& writer, wire::PartsRecord parts, std::vector<BlockKey> closed_keys);
  void release_segments(std::vector<BlockKey> keys);
  void start_recovery(Writer& writer);
  void advance_recovery(Writer& writer);
  Status make_data_loss_error(const Writer& writer, std::string_view cause) const;
  /// Stores the error of the first writer with missing records, or its absence.
  void update_missing_records_error();
  void answer_waiting_reads();
  /// Tells jobs and waiting requests why a recovery cannot finish.
  void report_stalled_recoveries();
  bool is_idle() const;
  void set_state(wire::DatasetState state);

  CatalogContext& context_;
  BlockTable& blocks_;
  DatasetTable& datasets_;
  DatasetEntry& dataset_;
  std::map<std::string, Writer> writers_;
  size_t recovering_writer_count_ = 0;
  Duration last_activity_time_;
  bool has_records_ = false;  ///< Including those in open segments.
  std::vector<Responder> seal_responders_;
  std::list<WaitingRead> waiting_reads_;
};

}  // namespace lockstep::storage
