#include "storage/catalog/request_history.h"

#include "storage/catalog/catalog_records.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumSessionCount = 4096;

}  // namespace

void RequestHistory::restore_record(const wire::RequestHistoryRecord& record) {
  records_[record.session_id()] = record;
  session_ids_[record.update_number()] = record.session_id();
}

bool RequestHistory::is_repetition(uint64_t session_id, const wire::RequestIdentity& identity) const {
  const wire::RequestHistoryRecord* record = find_value(records_, session_id);
  return record != nullptr && identity.number() <= record->last_number() &&
         !contains_value(record->unexecuted_numbers(), identity.number());
}

Mutation RequestHistory::record_execution(uint64_t session_id, const wire::RequestIdentity& identity) {
  wire::RequestHistoryRecord& record = records_[session_id];
  std::set<uint64_t> unexecuted_numbers(record.unexecuted_numbers().begin(),
                                        record.unexecuted_numbers().end());
  if (identity.number() > record.last_number()) {
    const std::set<uint64_t> previous_numbers = std::exchange(unexecuted_numbers, {});
    for (const uint64_t number : identity.pending_numbers()) {
      if (number > record.last_number() || previous_numbers.contains(number))
        unexecuted_numbers.insert(number);
    }
    record.set_last_number(identity.number());
  }
  unexecuted_numbers.erase(identity.number());
  record.mutable_unexecuted_numbers()->Assign(unexecuted_numbers.begin(), unexecuted_numbers.end());
  record.set_session_id(session_id);

  const uint64_t update_number = session_ids_.empty() ? 1 : session_ids_.rbegin()->first + 1;
  session_ids_.erase(record.update_number());
  record.set_update_number(update_number);
  session_ids_[update_number] = session_id;
  Mutation mutation{.puts = {make_request_history_put(record)}};
  if (records_.size() > kMaximumSessionCount) {
    const auto oldest = records_.extract(session_ids_.extract(session_ids_.begin()).mapped());
    mutation.deletes.push_back({.key = make_request_history_put(oldest.mapped()).key});
  }
  return mutation;
}

}  // namespace lockstep::storage
