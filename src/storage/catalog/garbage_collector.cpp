#include "storage/catalog/garbage_collector.h"

#include "storage/catalog/catalog_records.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr Duration kCollectionInterval = std::chrono::milliseconds(500);
constexpr Duration kSessionLeaseDuration = std::chrono::seconds(60);
/// A client that is paused keeps its connection, but so does one whose machine has failed.
constexpr Duration kConnectedSessionLeaseDuration = std::chrono::hours(1);
/// Most blocks are complete on all their workers, and retained, within this time.
constexpr Duration kProvisionalRepairDelay = std::chrono::seconds(2);
/// Suffices for 100,000 writers without labels.
constexpr size_t kMaximumLeaseRecordSizeBytes = 800'024;
constexpr Duration kManifestLeaseDuration = std::chrono::seconds(5);
constexpr int kMaximumLeasedWriterCount = 1'000'000;
constexpr size_t kMaximumCountedWriterCount = 5000;
// These two apply to one tick.
constexpr size_t kMaximumProvisionalBlockCount = 2000;
constexpr size_t kMaximumCollectionBlockCount = 1000;

/// A client sends them in ascending order.
template <typename Range>
std::shared_ptr<const std::vector<uint64_t>> make_writer_list(const Range& writer_ids) {
  std::vector<uint64_t> list = to_vector(writer_ids);
  if (!std::ranges::is_sorted(list)) std::ranges::sort(list);
  return std::make_shared<const std::vector<uint64_t>>(std::move(list));
}

}  // namespace

void GarbageCollector::add_writer(uint64_t writer_id, const ReplicationPolicy& policy) {
  writer_policies_[writer_id] =
      policy.replication_factor > 0 ? std::make_shared<ReplicationPolicy>(policy) : nullptr;
  for (const BlockKey key : blocks_.list_unretained_blocks(writer_id)) examine_block(key);
}

void GarbageCollector::remove_writer(uint64_t writer_id) {
  const bool had_writer = has_writer(writer_id);
  writer_policies_.erase(writer_id);
  for (const BlockKey key : blocks_.list_unretained_blocks(writer_id)) {
    if (had_writer) blocks_.set_outside_pages(key, true);
    examine_block(key);
  }
}

void GarbageCollector::restore_lease(const wire::LeaseRecord& record) {
  acquire_lease(
      session_leases_[record.session_id()] = {.expiry_time = kSessionLeaseDuration,
                                              .writer_ids = make_writer_list(record.writer_ids()),
                                              .labeled_uploads = to_vector(record.labeled_uploads()),
                                              .sequence_number = record.sequence_number(),
                                              .is_incomplete = record.is_incomplete()});
}

void GarbageCollector::store_lease(uint64_t session_id, const Lease& lease) {
  wire::LeaseRecord record;
  record.set_session_id(session_id);
  record.set_sequence_number(lease.sequence_number);
  record.mutable_writer_ids()->Add(lease.writer_ids->begin(), lease.writer_ids->end());
  record.mutable_labeled_uploads()->Add(lease.labeled_uploads.begin(), lease.labeled_uploads.end());
  if (record.ByteSizeLong() > kMaximumLeaseRecordSizeBytes) {
    record.set_is_incomplete(true);
    record.clear_writer_ids();
    record.clear_labeled_uploads();
  }
  const PutOperation put = make_lease_put(record);
  context_.log.submit_mutation(lease.writer_ids->empty() ? Mutation{.deletes = {{.key = put.key}}}
                                                         : Mutation{.puts = {put}});
}

void GarbageCollector::handle_connection_closed(uint64_t connection_id) {
  for (auto& [session_id, lease] : session_leases_) {
    if (lease.connection_id != connection_id) continue;
    lease.connection_id = 0;
    lease.expiry_time = context_.uptime + kSessionLeaseDuration;
  }
}

Status GarbageCollector::renew_session(const StorageCaller& caller, const wire::SessionLeases& leases) {
  if (leases.writer_ids_size() > kMaximumLeasedWriterCount) {
    return make_error(ErrorCode::kResourceExhausted, "the session leases {} writers; the limit is {}",
                      leases.writer_ids_size(), kMaximumLeasedWriterCount);
  }
  Lease& lease = session_leases_[caller.session_id];
  if (leases.sequence_number() < lease.sequence_number) return {};
  const Duration duration =
      caller.connection_id != 0 ? kConnectedSessionLeaseDuration : kSessionLeaseDuration;
  WriterList writer_ids = make_writer_list(leases.writer_ids());
  if (*writer_ids == *lease.writer_ids) writer_ids = lease.writer_ids;
  const Lease previous = std::exchange(lease, {.expiry_time = context_.uptime + duration,
                                               .writer_ids = std::move(writer_ids),
                                               .labeled_uploads = to_vector(leases.labeled_uploads()),
                                               .sequence_number = leases.sequence_number(),
                                               .connection_id = caller.connection_id});
  if (previous.is_incomplete || previous.writer_ids != lease.writer_ids)
    store_lease(caller.session_id, lease);
  acquire_lease(lease);
  release_lease(previous);
  return {};
}

void GarbageCollector::lease_manifest(const proto::Manifest& manifest) {
  std::set<uint64_t> writer_ids;
  for (const proto::Part& part : manifest.parts()) writer_ids.insert(part.block().id().writer_id());
  manifest_leases_.push_back({context_.uptime + kManifestLeaseDuration, make_writer_list(writer_ids)});
  acquire_lease(manifest_leases_.back());
}

bool GarbageCollector::is_leased(uint64_t writer_id) const {
  return lease_counts_.contains(writer_id) || std::ranges::any_of(large_leases_, [&](const WriterList& list) {
           return std::ranges::binary_search(*list, writer_id);
         });
}

void GarbageCollector::acquire_lease(const Lease& lease) {
  if (lease.writer_ids->size() > kMaximumCountedWriterCount) {
    large_leases_.push_back(lease.writer_ids);
  } else {
    for (const uint64_t writer_id : *lease.writer_ids) ++lease_counts_[writer_id];
  }
  for (const wire::LabeledUploads& uploads : lease.labeled_uploads) {
    const auto policy = std::make_shared<const ReplicationPolicy>(
        ReplicationPolicy{context_.options.replication_factor, to_vector(uploads.required_labels())});
    for (const uint64_t writer_id : uploads.writer_ids()) {
      if (is_leased(writer_id)) upload_policies_.try_emplace(writer_id, policy);
    }
  }
}

void GarbageCollector::release_lease(const Lease& lease) {
  if (lease.writer_ids->size() > kMaximumCountedWriterCount) {
    large_leases_.erase(std::ranges::find(large_leases_, lease.writer_ids));
    if (!contains_value(large_leases_, lease.writer_ids)) released_leases_.emplace_back(lease.writer_ids, 0);
    return;
  }
  for (const uint64_t writer_id : *lease.writer_ids) {
    if (--lease_counts_[writer_id] > 0) continue;
    lease_counts_.erase(writer_id);
    examine_unleased_writer(writer_id);
  }
}

void GarbageCollector::examine_unleased_writer(uint64_t writer_id) {
  if (is_leased(writer_id)) return;
  upload_policies_.erase(writer_id);
  for (const BlockKey key : blocks_.list_unretained_blocks(writer_id)) examine_block(key);
}

void GarbageCollector::expire_leases() {
  std::erase_if(session_leases_, [&](const auto& entry) {
    if (entry.second.expiry_time > context_.uptime) return false;
    if (entry.second.is_incomplete || !entry.second.writer_ids->empty()) store_lease(entry.first, {});
    release_lease(entry.second);
    return true;
  });
}

bool GarbageCollector::is_protected(BlockKey key, const BlockEntry& block) const {
  return is_leased(key.writer_id) || (!block.was_retained && writer_policies_.contains(key.writer_id));
}

bool GarbageCollector::classify_block(BlockKey key) {
  const BlockEntry* block = blocks_.find_block(key);
  if (block == nullptr) unverified_keys_.erase(key);
  if (block == nullptr || !block->retention_ids.empty() || block->is_open_segment ||
      is_protected(key, *block) || std::ranges::all_of(block->replicas, &ReplicaEntry::is_deleting))
    return false;
  if (block->is_outside_pages || !context_.has_pages) return true;
  if (!verifying_keys_.contains(key)) unverified_keys_.insert(key);
  return false;
}

void GarbageCollector::begin_verification() {
  if (verifying_keys_.size() < unverified_keys_.size()) verifying_keys_.swap(unverified_keys_);
  verifying_keys_.merge(std::exchange(unverified_keys_, {}));
}

void GarbageCollector::end_verification(bool is_complete) {
  if (!is_complete) return;
  if (verified_keys_.size() < verifying_keys_.size()) verified_keys_.swap(verifying_keys_);
  verified_keys_.merge(std::exchange(verifying_keys_, {}));
}

void GarbageCollector::set_paged_out(BlockKey key) {
  blocks_.set_outside_pages(key, false);
  verifying_keys_.erase(key);
  verified_keys_.erase(key);
}

std::shared_ptr<const ReplicationPolicy> GarbageCollector::find_provisional_policy(BlockKey key) const {
  const BlockEntry* block = blocks_.find_block(key);
  if (block == nullptr || !block->has_size || !block->retention_ids.empty() || block->is_open_segment ||
      !is_protected(key, *block)) {
    return nullptr;
  }
  if (block->unretained_policy) return block->unretained_policy;
  if (const auto* policy = writer_policies_.find_value(key.writer_id)) return *policy;
  if (const auto* policy = find_value(upload_policies_, key.writer_id)) return *policy;
  return std::make_shared<ReplicationPolicy>(ReplicationPolicy{context_.options.replication_factor});
}

void GarbageCollector::examine_block(BlockKey key) {
  // No dataset is paged out while one of its writers exists.
  if (has_writer(key.writer_id)) blocks_.set_outside_pages(key, true);
  if (classify_block(key)) candidates_.insert(key);
  const BlockEntry* block = blocks_.find_block(key);
  if (block == nullptr || block->is_provisional == (find_provisional_policy(key) != nullptr)) return;
  if (block->is_provisional) return blocks_.set_provisional_policy(key, nullptr);
  provisional_candidates_.emplace_back(context_.uptime + kProvisionalRepairDelay, key);
}

void GarbageCollector::collect_garbage() {
  for (size_t count = 0; count < kMaximumProvisionalBlockCount && !provisional_candidates_.empty() &&
                         provisional_candidates_.front().first <= context_.uptime;
       ++count, provisional_candidates_.pop_front()) {
    const BlockKey key = provisional_candidates_.front().second;
    if (auto policy = find_provisional_policy(key); policy && blocks_.find_block(key)->is_readable)
      blocks_.set_provisional_policy(key, std::move(policy));
  }
  for (size_t count = 0; count < kMaximumCollectionBlockCount && !verified_keys_.empty(); ++count) {
    const BlockKey key = verified_keys_.extract(verified_keys_.begin()).value();
    blocks_.set_outside_pages(key, true);
    examine_block(key);
  }
  for (size_t count = 0; count < kMaximumCountedWriterCount && !manifest_leases_.empty() &&
                         manifest_leases_.front().expiry_time <= context_.uptime;
       manifest_leases_.pop_front()) {
    count += 1 + manifest_leases_.front().writer_ids->size();
    release_lease(manifest_leases_.front());
  }
  for (size_t count = 0; count < kMaximumCountedWriterCount && !released_leases_.empty(); ++count) {
    auto& [writer_ids, examined_count] = released_leases_.front();
    examine_unleased_writer((*writer_ids)[examined_count]);
    if (++examined_count == writer_ids->size()) released_leases_.pop_front();
  }
  if (context_.uptime < std::max(next_collection_time_, context_.options.deletion_delay)) return;
  next_collection_time_ = context_.uptime + kCollectionInterval;
  expire_leases();
  if (is_suspended_ ||
      std::ranges::any_of(session_leases_, [](const auto& entry) { return entry.second.is_incomplete; })) {
    return;
  }
  std::vector<BlockKey> keys;
  for (size_t count = 0; !candidates_.empty() && count < kMaximumCollectionBlockCount; ++count) {
    const BlockKey key = candidates_.extract(candidates_.begin()).value();
    if (classify_block(key)) keys.push_back(key);
  }
  if (!candidates_.empty()) next_collection_time_ = context_.uptime;
  if (keys.empty()) return;
  // A deposed leader does not know the writers and manifests of its successor. The barrier shows that the
  // blocks were unprotected at a time when there was no successor.
  context_.log.submit_barrier([this, keys = std::move(keys)] { delete_blocks(keys); });
}

void GarbageCollector::delete_blocks(const std::vector<BlockKey>& keys) {
  if (is_suspended_) return candidates_.insert(keys.begin(), keys.end());
  for (const BlockKey key : keys) {
    if (!classify_block(key)) continue;
    for (const ReplicaEntry& replica : blocks_.find_block(key)->replicas) {
      blocks_.delete_replica(key, replica.worker_id);
    }
  }
}

}  // namespace lockstep::storage
