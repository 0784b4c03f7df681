#include "etcd_guard/member_comparison.h"

#include <algorithm>
#include <condition_variable>

#include "common/cpu_time.h"
#include "common/log.h"
#include "etcd_guard/membership.h"
#include "etcd_guard/record_verification.h"
#include "metadata/etcd_protocol.h"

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
  if (page.has_more != other_page.has_more ||
      (page.has_more && (page.entries.empty() || page.entries.back().key < request.first_key)))
    return make_error(ErrorCode::kDataLoss, "the keys after {:?}", request.first_key);
  return page;
}

Status compare_keys(MemberConnection& first, MemberConnection& second, const std::stop_token& stop_token) {
  etcd::RangeRequest request{.first_key = std::string(1, '\0'), .key_limit = 1};
  // The opposite order finds a `first` that lacks the latest revision.
  LOCKSTEP_RETURN_IF_ERROR(read_common_page(second, first, request, stop_token).status());
  request.key_limit = etcd::kFirstPageKeyCount;
  while (true) {
    const Result<etcd::RangePage> page = read_common_page(first, second, request, stop_token);
    if (etcd::is_response_size_error(page.status()) && std::exchange(request.key_limit, 1) > 1) continue;
    LOCKSTEP_RETURN_IF_ERROR(page.status());
    if (!etcd::advance_range_request(request, *page, "", EtcdOptions().page_key_count)) return {};
  }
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

Status find_equal_peer(const EtcdConfiguration& configuration) {
  const EtcdMember& own_member = configuration.get_own_member();
  if (compare_members(configuration, own_member, get_peer(configuration, 1)).ok()) return {};
  return compare_members(configuration, own_member, get_peer(configuration, 2));
}

bool wait_for_corruption(const EtcdConfiguration& configuration, const std::stop_token& stop_token) {
  const auto compare_with_peer = [&](size_t offset) {
    return compare_members(configuration, configuration.get_own_member(), get_peer(configuration, offset),
                           stop_token);
  };
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    const double start_cpu_seconds = get_thread_cpu_seconds();
    const Status status = compare_with_peer(1);
    Duration interval = kMinimumComparisonInterval;
    if (status.ok())
      interval = std::max(
          interval, kComparisonIntervalFactor * from_seconds(get_thread_cpu_seconds() - start_cpu_seconds));
    if (status.code() == ErrorCode::kDataLoss) {
      log_warning("etcd members differ: reason={:?}", status.message());
      // The first peer may have been the corrupt one, and have been replaced since.
      if (compare_peers(configuration, stop_token).ok() &&
          compare_with_peer(2).code() == ErrorCode::kDataLoss) {
        // A Raft snapshot copies one member's corruption, so two equal members are no proof.
        const Status verification = verify_records(configuration, get_peer(configuration, 1));
        if (verification.ok()) return true;
        log_warning("etcd member is kept, because its peers are not verified: reason={:?}",
                    verification.message());
      }
    }
    std::condition_variable_any().wait_for(lock, stop_token, interval, [] { return false; });
  }
  return false;
}

}  // namespace lockstep::etcd_guard
