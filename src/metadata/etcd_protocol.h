// The JSON messages of etcd's v3 gateway. It encodes bytes as base64 and 64-bit integers as strings, and
// omits fields with default values.
#pragma once

#include "metadata/transaction.h"

namespace lockstep::etcd {

inline constexpr char kTransactionPath[] = "/v3/kv/txn";
inline constexpr char kRangePath[] = "/v3/kv/range";
inline constexpr char kStatusPath[] = "/v3/maintenance/status";

struct RangeRequest {
  std::string prefix;
  std::string first_key;
  Revision revision = 0;  ///< 0 selects the current revision.
  uint32_t key_limit = 0;
};

struct RangePage {
  Revision current_revision = 0;
  std::vector<MetadataEntry> entries;
  bool has_more = false;
};

/// One member's own view of the Raft cluster.
struct MemberStatus {
  uint64_t term = 0;
  bool has_leader = false;
  bool is_leader = false;
};

std::string encode_transaction(const Transaction& transaction);
Result<TransactionResult> decode_transaction_result(const std::string& body, size_t read_count);

std::string encode_range_request(const RangeRequest& request);
Result<RangePage> decode_range_page(const std::string& body);
/// Changes `request` to the one that follows its `page`. Returns false if `prefix` has no further keys.
/// etcd visits every key of a range, whatever the limit, so the new range is only slightly wider than a page.
bool advance_range_request(RangeRequest& request, const RangePage& page, std::string_view prefix);

Result<MemberStatus> decode_member_status(const std::string& body);

}  // namespace lockstep::etcd
