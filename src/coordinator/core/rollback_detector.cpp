#include "coordinator/core/rollback_detector.h"

#include "coordinator/core/record_keys.h"

namespace lockstep::coordinator {
namespace {

constexpr int kMaximumEndedTermCount = 1000;

bool is_at_or_before(const proto::WritePosition& position, const proto::WritePosition& end) {
  return position.job_revision() <= end.job_revision() &&
         position.storage_revision() <= end.storage_revision();
}

}  // namespace

Status RollbackDetector::start_term(const RecordSnapshot& snapshot) {
  if (snapshot.bodies.contains(kRollbackKey)) {
    proto::RollbackRecord record;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kRollbackKey, record));
    return make_error(ErrorCode::kDataLoss, "{} (recorded in the etcd key {})", record.description(),
                      kRollbackKey);
  }
  if (snapshot.bodies.contains(kTermHistoryKey)) {
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kTermHistoryKey, history_));
    proto::WritePosition& previous_end = *history_.add_term_ends();
    previous_end = get_durable_position();
    previous_end.set_term_id(history_.latest_term_id());
    if (history_.term_ends_size() > kMaximumEndedTermCount)
      history_.mutable_term_ends()->DeleteSubrange(0, 1);
  }
  history_.set_latest_term_id(term_id_);
  writer_.put_record(kTermHistoryKey, history_);
  writer_.call_when_durable([this] { is_term_durable_ = true; });
  return {};
}

proto::WritePosition RollbackDetector::get_durable_position() const {
  proto::WritePosition position;
  position.set_term_id(term_id_);
  position.set_job_revision(writer_.get_last_write_revision());
  position.set_storage_revision(catalog_.get_last_write_revision());
  return position;
}

bool RollbackDetector::contains_position(const proto::WritePosition& position) const {
  if (position.job_revision() == 0) return true;
  if (position.term_id() == term_id_) return is_at_or_before(position, get_durable_position());
  for (const proto::WritePosition& end : history_.term_ends()) {
    if (end.term_id() == position.term_id()) return is_at_or_before(position, end);
  }
  return history_.term_ends_size() == kMaximumEndedTermCount &&
         is_at_or_before(position, history_.term_ends(0));
}

Status RollbackDetector::check_position(WorkerId worker_id, const proto::WritePosition& position) {
  if (contains_position(position)) return {};
  // Either this leader has a successor, and the write is rejected, or the store has lost the position.
  const Revision revision = std::max(position.job_revision(), position.storage_revision());
  proto::RollbackRecord record;
  record.set_description(
      fmt::format("etcd has lost acknowledged writes: worker {} has recorded revision {} of leadership term "
                  "{:016x}, which etcd does not hold",
                  worker_id, revision, position.term_id()));
  writer_.put_record(kRollbackKey, record);
  writer_.call_when_durable([this, description = record.description()] {
    rollback_error_ = {ErrorCode::kDataLoss, description};
  });
  return make_error(ErrorCode::kUnavailable, "this coordinator does not know the write at revision {}",
                    revision);
}

}  // namespace lockstep::coordinator
