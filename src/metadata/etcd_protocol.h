// The JSON messages of etcd's v3 gateway. It encodes bytes as base64 and 64-bit integers as strings, and
// omits fields with default values.
#pragma once

#include "metadata/transaction.h"

namespace lockstep::etcd {

inline constexpr char kTransactionPath[] = "/v3/kv/txn";
inline constexpr char kRangePath[] = "/v3/kv/range";
inline constexpr char kStatusPath[] = "/v3/maintenance/status";
inline constexpr char kMemberListPath[] = "/v3/cluster/member/list";

// etcd limits a page only by its number of keys, which therefore follows the size of the previous page.
inline constexpr uint32_t kFirstPageKeyCount = 16;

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
  size_t encoded_size_bytes = 0;
};

/// One member's own view of the Raft cluster.
struct MemberStatus {
  uint64_t term = 0;
  bool has_leader = false;
  bool is_leader = false;
};

/// A nonzero `read_revision` makes the reads return the keys as they were at that revision.
std::string encode_transaction(const Transaction& transaction, Revision read_revision = 0);
Result<TransactionResult> decode_transaction_result(const std::string& body, size_t read_count);

std::string encode_range_request(const RangeRequest& request);
Result<RangePage> decode_range_page(const std::string& body);
/// Changes `request` to the one that follows its `page`. Returns false if `prefix` has no further keys.
/// etcd visits every key of a range, whatever the limit, so the new range is only slightly wider than a page.
bool advance_range_request(RangeRequest& request, const RangePage& page, std::string_view prefix,
                           uint32_t maximum_key_count);
/// Whether the member has refused a read because its revision is lower than the requested one.
bool is_future_revision_error(const Status& status);
/// Before etcd 3.4.17, the JSON gateway limits a response to 4 MiB.
bool is_response_size_error(const Status& status);

Result<MemberStatus> decode_member_status(const std::string& body);
Result<size_t> decode_member_count(const std::string& body);

}  // namespace lockstep::etcd
