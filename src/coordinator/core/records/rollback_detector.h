// Detects that the metadata store has lost acknowledged writes (docs/formats/records.md).
#pragma once

#include "coordinator/core/membership/membership.h"

namespace lockstep::coordinator {

/// A store that was rolled back assigns the same revisions again, so a revision alone identifies no write.
/// Each leadership term therefore has a random identifier, and its successor records where the term ended.
///
/// A few workers, the witnesses, record the position of every write. The blocks that lost writes referred to
/// look like garbage, so the catalog deletes nothing until the predecessor's witnesses have verified the
/// store.
class RollbackDetector {
 public:
  RollbackDetector(uint64_t term_id, RecordWriter& writer, StorageCatalog& catalog, Outbox& outbox)
      : term_id_(term_id), writer_(writer), catalog_(catalog), outbox_(outbox) {}

  /// Appends this term to the history. Call before any other write. Fails if a rollback has been recorded,
  /// unless an operator has requested a recovery, which starts a new generation.
  Status start_term(const RecordSnapshot& snapshot);

  proto::WritePosition get_durable_position() const;

  /// The loss of writes of earlier generations has been accepted. See TermHistoryRecord.generation.
  uint64_t get_generation() const { return history_.generation(); }

  /// Whether the catalog has the inventory of every worker that the generation began with.
  bool have_restored_workers_reported() const;
  /// Returns kUnavailable, and records a rollback, if the store lacks the `position` of a registering worker.
  Status check_position(WorkerId worker_id, const proto::WritePosition& position);
  /// Replaces lost witnesses, and sends the durable position to the workers that must record it.
  void distribute_position(Membership& membership);
  /// An error once a rollback has been durably recorded.
  const Status& get_rollback_error() const { return rollback_error_; }

 private:
  Status load_witnesses(const RecordSnapshot& snapshot);
  bool contains_position(const proto::WritePosition& position) const;
  Status record_rollback(WorkerId worker_id, const proto::WritePosition& position);
  void resume_deletion_if_verified();
  void select_witnesses(const Membership& membership);

  const uint64_t term_id_;
  RecordWriter& writer_;
  StorageCatalog& catalog_;
  Outbox& outbox_;
  proto::TermHistoryRecord history_;
  bool is_term_durable_ = false;
  bool has_unknown_position_ = false;
  std::set<WorkerId> contradicting_ids_;  ///< Their last registration had an unknown position.
  Status rollback_error_;

  std::set<WorkerId> awaited_witness_ids_;  ///< Of the predecessor. Empty once the store is verified.
  size_t confirming_witness_count_ = 0;
  size_t required_witness_count_ = 0;

  std::set<WorkerId> candidate_ids_;
  std::set<WorkerId> witness_ids_;
  bool needs_selection_ = true;
  std::set<WorkerId> recipient_ids_;  ///< Receive the position in the next distribute_position.
  /// They get their first position once the store is verified. That of an old disk would contradict the
  /// latest.
  std::set<WorkerId> deferred_recipient_ids_;
  Revision distributed_revision_ = 0;
};

}  // namespace lockstep::coordinator
