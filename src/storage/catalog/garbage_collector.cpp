#include "storage/catalog/garbage_collector.h"

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr Duration kCollectionInterval = std::chrono::milliseconds(500);
constexpr Duration kSessionLeaseDuration = std::chrono::seconds(60);
constexpr Duration kManifestLeaseDuration = std::chrono::seconds(5);
constexpr int kMaximumLeasedWriterCount = 1'000'000;
constexpr size_t kMaximumCollectionBlockCount = 10'000;

}  // namespace

void GarbageCollector::remove_writer(uint64_t writer_id) {
  writer_ids_.erase(writer_id);
  for (const BlockKey key : blocks_.list_unretained_blocks(writer_id)) examine_block(key);
}

Status GarbageCollector::renew_session(uint64_t session_id, const wire::SessionLeases& leases) {
  if (leases.writer_ids_size() > kMaximumLeasedWriterCount) {
    return make_error(ErrorCode::kResourceExhausted, "the session leases {} writers; the limit is {}",
                      leases.writer_ids_size(), kMaximumLeasedWriterCount);
  }
  Lease& lease = session_leases_[session_id];
  if (leases.sequence_number() < lease.sequence_number) return {};
  const Lease previous = std::exchange(lease, {.expiry_time = context_.uptime + kSessionLeaseDuration,
                                               .writer_ids = to_vector(leases.writer_ids()),
                                               .sequence_number = leases.sequence_number()});
  acquire_lease(lease);
  release_lease(previous);
  return {};
}

void GarbageCollector::lease_manifest(const proto::Manifest& manifest) {
  std::set<uint64_t> writer_ids;
  for (const proto::Part& part : manifest.parts()) writer_ids.insert(part.block().id().writer_id());
  manifest_leases_.push_back({context_.uptime + kManifestLeaseDuration, to_vector(writer_ids)});
  acquire_lease(manifest_leases_.back());
}

void GarbageCollector::acquire_lease(const Lease& lease) {
  for (const uint64_t writer_id : lease.writer_ids) ++lease_counts_[writer_id];
}

void GarbageCollector::release_lease(const Lease& lease) {
  for (const uint64_t writer_id : lease.writer_ids) {
    if (--lease_counts_.at(writer_id) > 0) continue;
    lease_counts_.erase(writer_id);
    for (const BlockKey key : blocks_.list_unretained_blocks(writer_id)) examine_block(key);
  }
}

void GarbageCollector::expire_leases() {
  while (!manifest_leases_.empty() && manifest_leases_.front().expiry_time <= context_.uptime) {
    release_lease(manifest_leases_.front());
    manifest_leases_.pop_front();
  }
  std::erase_if(session_leases_, [&](const auto& entry) {
    const bool has_expired = entry.second.expiry_time <= context_.uptime;
    if (has_expired) release_lease(entry.second);
    return has_expired;
  });
}

bool GarbageCollector::is_garbage(BlockKey key) const {
  const BlockEntry* block = blocks_.find_block(key);
  return block != nullptr && block->retention_ids.empty() && !block->is_open_segment &&
         !lease_counts_.contains(key.writer_id) &&
         (block->was_retained || !writer_ids_.contains(key.writer_id)) &&
         !std::ranges::all_of(block->replicas, &ReplicaEntry::is_deleting);
}

void GarbageCollector::examine_block(BlockKey key) {
  if (is_garbage(key)) candidates_.insert(key);
}

void GarbageCollector::collect_garbage() {
  if (context_.uptime < std::max(next_collection_time_, context_.options.deletion_delay)) return;
  next_collection_time_ = context_.uptime + kCollectionInterval;
  expire_leases();
  if (is_suspended_) return;
  std::vector<BlockKey> keys;
  while (!candidates_.empty() && keys.size() < kMaximumCollectionBlockCount) {
    const BlockKey key = candidates_.extract(candidates_.begin()).value();
    if (is_garbage(key)) keys.push_back(key);
  }
  if (keys.empty()) return;
  // A deposed leader does not know the writers and manifests of its successor. The barrier shows that the
  // blocks were unprotected at a time when there was no successor.
  context_.log.submit_barrier([this, keys = std::move(keys)] { delete_blocks(keys); });
}

void GarbageCollector::delete_blocks(const std::vector<BlockKey>& keys) {
  if (is_suspended_) return candidates_.insert(keys.begin(), keys.end());
  for (const BlockKey key : keys) {
    if (!is_garbage(key)) continue;
    for (const ReplicaEntry& replica : blocks_.find_block(key)->replicas) {
      blocks_.delete_replica(key, replica.worker_id);
    }
  }
}

}  // namespace lockstep::storage
