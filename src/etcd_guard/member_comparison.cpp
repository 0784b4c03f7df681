#include "etcd_guard/member_comparison.h"

#include <algorithm>
#include <condition_variable>

#include "common/cpu_time.h"
#include "common/log.h"
#include "etcd_guard/membership.h"
#include "etcd_guard/record_verification.h"
#include "metadata/etcd_protocol.h"
#include "metadata/transaction_writer.h"

namespace lockstep::etcd_guard {
namespace {

using etcd::MemberConnection;

constexpr Duration kPageTimeout = std::chrono::seconds(10);
constexpr Duration kMinimumComparisonInterval = std::chrono::seconds(5);
/// The interval after a complete comparison, as a multiple of its CPU time. Its duration would include
/// pauses.
constexpr int kComparisonIntervalFactor = 100;

const EtcdMember& get_peer(const EtcdConfiguration& configuration, size_t offset) {
  return configuration.members[(configuration.member_index + offset) % configuration.members.size()];
}

/// Reads are linearizable, so a member that lags is not mistaken for one that has a lower revision.
Result<etcd::RangePage> read_page(MemberConnection& connection, const etcd::RangeRequest& request,
                                  const std::stop_token& stop_token) {
  const std::stop_callback interruption(stop_token, [&] { connection.interrupt_request(); });
  if (stop_token.stop_requested()) return Status(ErrorCode::kCancelled, "the comparison was stopped");
  const Result<std::string> body =
      connection.send_request(etcd::kRangePath, etcd::encode_range_request(request));
  if (etcd::is_future_revision_error(body.status()))
    return make_error(ErrorCode::kDataLoss, "only one has reached revision {}", request.revision);
  return body.ok() ? etcd::decode_range_page(*body) : body.status();
}

/// Each page has its own revision, because etcd compacts a revision before a large database has been read.
Result<etcd::RangePage> read_common_page(MemberConnection& first, MemberConnection& second,
                                         etcd::RangeRequest request, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(etcd::RangePage page, read_page(first, request, stop_token));
  request.revision = page.current_revision;
  LOCKSTEP_ASSIGN_OR_RETURN(const etcd::RangePage other_page, read_page(second, request, stop_token));
  const auto [entry, other_entry] = std::ranges::mismatch(page.entries, other_page.entries);
  if (entry != page.entries.end() || other_entry != other_page.entries.end()) {
    return make_error(ErrorCode::kDataLoss, "key {:?} at revision {}",
                      entry != page.entries.end() ? entry->key : other_entry->key, request.revision);
  }
  if (page.has_more != other_page.has_more)
    return make_error(ErrorCode::kDataLoss, "the keys after {:?}", request.first_key);
  return page;
}

/// Calls `read_next_page` with the requests for all keys, in order.
Status visit_pages(const std::function<Result<etcd::RangePage>(etcd::RangeRequest)>& read_next_page) {
  etcd::RangeRequest request{.first_key = std::string(1, '\0'), .key_limit = etcd::kFirstPageKeyCount};
  while (true) {
    const Result<etcd::RangePage> page = read_next_page(request);
    if (etcd::is_response_size_error(page.status()) && std::exchange(request.key_limit, 1) > 1) continue;
    LOCKSTEP_RETURN_IF_ERROR(page.status());
    if (page->has_more && (page->entries.empty() || page->entries.back().key < request.first_key))
      return make_error(ErrorCode::kDataLoss, "the keys after {:?}", request.first_key);
    if (!etcd::advance_range_request(request, *page, "", EtcdOptions().page_key_count)) return {};
  }
}

Status compare_keys(MemberConnection& first, MemberConnection& second, const std::stop_token& stop_token) {
  // The opposite order finds a `first` that lacks the latest revision.
  const etcd::RangeRequest first_request{.first_key = std::string(1, '\0'), .key_limit = 1};
  LOCKSTEP_RETURN_IF_ERROR(read_common_page(second, first, first_request, stop_token).status());
  return visit_pages([&](const etcd::RangeRequest& request) {
    return read_common_page(first, second, request, stop_token);
  });
}

/// Reads `revision`, or the latest for 0, so that a wrong digest is a proof of corruption, unlike a failure
/// of verify_records.
Result<MetadataSnapshot> read_revision(MemberConnection& connection, int64_t revision,
                                       const std::stop_token& stop_token) {
  MetadataSnapshot snapshot;
  snapshot.revision = revision;
  LOCKSTEP_RETURN_IF_ERROR(visit_pages([&](etcd::RangeRequest request) {
    request.revision = snapshot.revision;
    Result<etcd::RangePage> page = read_page(connection, request, stop_token);
    if (!page.ok()) return page;
    if (snapshot.revision == 0) snapshot.revision = page->current_revision;
    std::ranges::copy(page->entries, std::back_inserter(snapshot.entries));
    return page;
  }));
  return snapshot;
}

/// Makes `candidate` the Raft leader, whose database a new member copies, if the digest proves that it is
/// intact and that `suspect` is corrupt.
Status elect_intact_member(const EtcdConfiguration& configuration, const EtcdMember& candidate,
                           const EtcdMember& suspect, const std::stop_token& stop_token = {}) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto candidate_connection,
                            connect_to_member(configuration, candidate, kPageTimeout));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto suspect_connection,
                            connect_to_member(configuration, suspect, kPageTimeout));
  LOCKSTEP_ASSIGN_OR_RETURN(MetadataSnapshot suspect_snapshot,
                            read_revision(*suspect_connection, 0, stop_token));
  if (verify_snapshot_and_pages(suspect_snapshot).ok())
    return make_error(ErrorCode::kFailedPrecondition, "{} matches its digest", suspect.name);
  LOCKSTEP_ASSIGN_OR_RETURN(MetadataSnapshot snapshot,
                            read_revision(*candidate_connection, suspect_snapshot.revision, stop_token));
  if (!verify_snapshot_and_pages(snapshot).ok())
    return make_error(ErrorCode::kDataLoss, "{} does not match its digest", candidate.name);
  // The digest proves nothing about the other keys. They include its own: a member that has rejected
  // transactions matches the digest of an earlier state.
  for (MetadataSnapshot* copy : {&snapshot, &suspect_snapshot})
    std::erase_if(copy->entries, [](const MetadataEntry& entry) {
      return is_covered(entry.key) || entry.key.starts_with(kPageKeyPrefix);
    });
  if (snapshot.entries != suspect_snapshot.entries)
    return make_error(ErrorCode::kDataLoss, "{} differs in a key outside the digest", candidate.name);
  if (std::ranges::count(snapshot.entries, std::string(kSequenceKey), &MetadataEntry::key) == 0)
    return make_error(ErrorCode::kDataLoss, "the key {} is missing", kSequenceKey);
  return transfer_leadership(configuration, candidate);
}

/// Whether the own member, which has differed from its first peer, differs from two equal and intact peers.
bool is_outvoted(const EtcdConfiguration& configuration, const std::stop_token& stop_token) {
  // The first peer may have been the corrupt one, and have been replaced since.
  if (!compare_peers(configuration, stop_token).ok()) return false;
  const Status comparison =
      compare_members(configuration, configuration.get_own_member(), get_peer(configuration, 2), stop_token);
  if (comparison.code() != ErrorCode::kDataLoss) return false;
  // A Raft snapshot copies one member's corruption, so two equal members are no proof.
  const Status status = verify_records(configuration, get_peer(configuration, 1));
  if (!status.ok())
    log_warning("etcd member is kept, because its peers are not verified: reason={:?}", status.message());
  return status.ok();
}

}  // namespace

Status compare_members(const EtcdConfiguration& configuration, const EtcdMember& first,
                       const EtcdMember& second, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto first_connection,
                            connect_to_member(configuration, first, kPageTimeout));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto second_connection,
                            connect_to_member(configuration, second, kPageTimeout));
  const Status status = compare_keys(*first_connection, *second_connection, stop_token);
  if (status.code() != ErrorCode::kDataLoss) return status;
  return status.with_context(fmt::format("the data of {} and {} differ", first.name, second.name));
}

Status compare_peers(const EtcdConfiguration& configuration, const std::stop_token& stop_token) {
  return compare_members(configuration, get_peer(configuration, 1), get_peer(configuration, 2), stop_token);
}

Status prepare_replacement_source(const EtcdConfiguration& configuration) {
  Status status = compare_peers(configuration);
  if (status.code() != ErrorCode::kDataLoss) return status;
  const EtcdMember& first = get_peer(configuration, 1);
  const EtcdMember& second = get_peer(configuration, 2);
  if (elect_intact_member(configuration, first, second).ok()) return {};
  return elect_intact_member(configuration, second, first).ok() ? Status() : status;
}

Status find_equal_peer(const EtcdConfiguration& configuration) {
  const EtcdMember& own_member = configuration.get_own_member();
  if (compare_members(configuration, own_member, get_peer(configuration, 1)).ok()) return {};
  return compare_members(configuration, own_member, get_peer(configuration, 2));
}

bool wait_for_corruption(const EtcdConfiguration& configuration, const std::stop_token& stop_token) {
  const EtcdMember& own_member = configuration.get_own_member();
  const EtcdMember& peer = get_peer(configuration, 1);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    const double start_cpu_seconds = get_thread_cpu_seconds();
    const Status status = compare_members(configuration, own_member, peer, stop_token);
    Duration interval = kMinimumComparisonInterval;
    if (status.ok())
      interval = std::max(
          interval, kComparisonIntervalFactor * from_seconds(get_thread_cpu_seconds() - start_cpu_seconds));
    if (status.code() == ErrorCode::kDataLoss) {
      log_warning("etcd members differ: reason={:?}", status.message());
      if (elect_intact_member(configuration, peer, own_member, stop_token).ok() ||
          is_outvoted(configuration, stop_token))
        return true;
    }
    std::condition_variable_any().wait_for(lock, stop_token, interval, [] { return false; });
  }
  return false;
}

}  // namespace lockstep::etcd_guard
