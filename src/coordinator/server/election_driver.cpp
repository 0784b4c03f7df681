#include "coordinator/server/election_driver.h"

#include <algorithm>
#include <array>

#include "common/log.h"
#include "coordinator/core/coordinator_types.h"
#include "metadata/metadata_digest.h"
#include "metadata/recovery_request.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
// A leader that is cut off from the store releases its workers and clients, so that they find its successor.
constexpr Duration kStoreTimeout = std::chrono::seconds(4);
// The copy of every etcd member has then been read at least twice. Loading the last one reports the error.
constexpr size_t kMaximumCorruptReadCount = 7;
constexpr std::array kSnapshotPrefixes = {kCoordinatorKeyPrefix, kStorageKeyPrefix, kRecoveryKeyPrefix};

}  // namespace

ElectionDriver::ElectionDriver(EventLoop& loop, MetadataStore& store, std::string candidate_name,
                               ElectionCallbacks callbacks)
    : store_(store),
      options_{.candidate_name = std::move(candidate_name)},
      callbacks_(std::move(callbacks)),
      election_(options_),
      poll_timer_(loop),
      read_retry_timer_(loop) {
  poll_timer_.start_periodic(kPollInterval, [this] {
    ++poll_count_without_answer_;
    if (election_.get_epoch() && poll_count_without_answer_ * kPollInterval > kStoreTimeout)
      resign(store_.check_free_space().ok() ? "etcd does not answer" : "etcd is full");
    poll_election();
  });
  poll_election();
}

void ElectionDriver::resign(std::string_view reason, const std::string& successor_name) {
  ++resignation_count_;
  if (const std::optional<Revision> epoch = election_.get_epoch())
    store_.execute_transaction(make_resignation(*epoch, successor_name), [](const TransactionResult&) {});
  election_ = LeaderElection(options_);
  if (poll_count_without_answer_ * kPollInterval <= kStoreTimeout)
    abstention_end_time_ =
        Clock::now() + options_.heartbeat_interval * options_.missed_heartbeat_limit * 3 / 2;
  callbacks_.on_deposed(reason);
}

void ElectionDriver::poll_election() {
  if (Clock::now() < abstention_end_time_) return;
  std::optional<Transaction> transaction = election_.poll_transaction(Clock::now());
  if (!transaction) return;
  store_.execute_transaction(std::move(*transaction),
                             [this, count = resignation_count_](const TransactionResult& result) {
                               if (count == resignation_count_) handle_result(result);
                             });
}

void ElectionDriver::handle_result(const TransactionResult& result) {
  if (result.outcome != TransactionOutcome::kUnknown) poll_count_without_answer_ = 0;
  const std::optional<Revision> previous_epoch = election_.get_epoch();
  election_.handle_result(result);
  const std::optional<Revision> epoch = election_.get_epoch();
  if (epoch != previous_epoch) {
    if (previous_epoch) callbacks_.on_deposed("another coordinator was elected");
    failed_read_count_ = corrupt_read_count_ = 0;
    if (epoch) read_snapshot(*epoch, 0, {});
  }
  poll_election();
}

// The prefixes need no common revision, because only the leader of `epoch` can write to them.
void ElectionDriver::read_snapshot(Revision epoch, size_t prefix_index, MetadataSnapshot snapshot) {
  if (election_.get_epoch() != epoch) return;
  if (prefix_index == kSnapshotPrefixes.size()) {
    const Status status = verify_snapshot(snapshot);
    if (!status.ok() && ++corrupt_read_count_ < kMaximumCorruptReadCount) return repeat_read(epoch, status);
    return confirm_snapshot(epoch, std::move(snapshot));
  }
  auto on_read = [this, epoch, prefix_index,
                  snapshot = std::move(snapshot)](Result<MetadataSnapshot> part) mutable {
    if (election_.get_epoch() != epoch) return;
    if (!part.ok()) return repeat_read(epoch, part.status());
    std::ranges::move(part->entries, std::back_inserter(snapshot.entries));
    snapshot.revision = part->revision;
    read_snapshot(epoch, prefix_index + 1, std::move(snapshot));
  };
  store_.read_constant_prefix(std::string(kSnapshotPrefixes[prefix_index]), failed_read_count_,
                              std::move(on_read));
}

void ElectionDriver::confirm_snapshot(Revision epoch, MetadataSnapshot snapshot) {
  auto on_result = [this, epoch, snapshot = std::move(snapshot)](const TransactionResult& result) mutable {
    if (election_.get_epoch() != epoch) return;
    if (const Status status = verify_exempt_keys(snapshot, result); !status.ok())
      return repeat_read(epoch, status);
    callbacks_.on_elected(epoch, std::move(snapshot));
  };
  store_.execute_transaction(make_exempt_key_read(), std::move(on_result));
}

void ElectionDriver::repeat_read(Revision epoch, const Status& error) {
  log_warning("metadata read failed: epoch={} reason={:?}", epoch, error.message());
  ++failed_read_count_;
  read_retry_timer_.start(kPollInterval, [this, epoch] { read_snapshot(epoch, 0, {}); });
}

}  // namespace lockstep::coordinator
