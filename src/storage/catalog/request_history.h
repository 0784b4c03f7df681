// Recognizes the requests that a client repeats after it has lost their response, also across a failover.
#pragma once

#include "proto/storage_records.pb.h"
#include "storage/catalog/catalog_context.h"

namespace lockstep::storage {

/// Keeps one record for each of the sessions that have most recently changed something.
class RequestHistory {
 public:
  void restore_record(const wire::RequestHistoryRecord& record);
  bool is_repetition(uint64_t session_id, const wire::RequestIdentity& identity) const;
  /// Returns the changes that must apply atomically with the request's first mutation.
  Mutation record_execution(uint64_t session_id, const wire::RequestIdentity& identity);

 private:
  std::map<uint64_t, wire::RequestHistoryRecord> records_;  ///< By session.
  std::map<uint64_t, uint64_t> session_ids_;                ///< By update_number.
};

}  // namespace lockstep::storage
