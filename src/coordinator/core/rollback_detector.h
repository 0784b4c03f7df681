// Detects that the metadata store has lost acknowledged writes (docs/formats/records.md).
#pragma once

#include "coordinator/core/record_writer.h"
#include "proto/records.pb.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::coordinator {

/// A store that was rolled back assigns the same revisions again, so a revision alone identifies no write.
/// Each leadership term therefore has a random identifier, and its successor records where the term ended.
class RollbackDetector {
 public:
  RollbackDetector(uint64_t term_id, RecordWriter& writer, const StorageCatalog& catalog)
      : term_id_(term_id), writer_(writer), catalog_(catalog) {}

  /// Appends this term to the history. Call before any other write. Fails if a rollback has been recorded.
  Status start_term(const RecordSnapshot& snapshot);
  /// Until then the catalog must not write, because a successor would attribute the write to an earlier term.
  bool is_term_durable() const { return is_term_durable_; }

  proto::WritePosition get_durable_position() const;
  /// Returns kUnavailable, and records a rollback, if the store lacks the `position` that a worker reports.
  Status check_position(WorkerId worker_id, const proto::WritePosition& position);
  /// An error once a rollback has been durably recorded.
  const Status& get_rollback_error() const { return rollback_error_; }

 private:
  bool contains_position(const proto::WritePosition& position) const;

  const uint64_t term_id_;
  RecordWriter& writer_;
  const StorageCatalog& catalog_;
  proto::TermHistoryRecord history_;
  bool is_term_durable_ = false;
  Status rollback_error_;
};

}  // namespace lockstep::coordinator
