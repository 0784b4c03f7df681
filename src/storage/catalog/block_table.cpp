#include "storage/catalog/block_table.h"

#include <fmt/format.h>

#include "common/error_message.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumLastHolderCount = 5;
/// Bounds the duration of one call.
constexpr size_t kStepBlockCount = 1000;

void record_holder(BlockEntry& block, uint32_t worker_id) {
  std::vector<uint32_t>& holder_ids = block.last_holder_ids;
  if (contains_value(holder_ids, worker_id)) return;
  if (holder_ids.size() == kMaximumLastHolderCount) holder_ids.erase(holder_ids.begin());
  holder_ids.push_back(worker_id);
}

ReplicaEntry* find_replica(BlockEntry& block, WorkerId worker_id) {
  const auto replica = std::ranges::find(block.replicas, worker_id, &ReplicaEntry::worker_id);
  return replica == block.replicas.end() ? nullptr : &*replica;
}

/// Moves one block into or out of `count`. Returns whether `count` has become or ceased to be zero.
bool update_count(int64_t& count, bool was_counted, bool is_counted) {
  const bool was_zero = count == 0;
  count += static_cast<int>(is_counted) - static_cast<int>(was_counted);
  return was_zero != (count == 0);
}

}  // namespace

RetentionId BlockTable::retain_manifest(const proto::Manifest& manifest, const ReplicationPolicy& policy) {
  const RetentionId retention_id{++last_retention_id_};
  Retention& retention = retentions_[retention_id];
  retention.policy = std::make_shared<ReplicationPolicy>(policy);
  for (const proto::Part& part : manifest.parts()) add_block(retention_id, retention, part.block());
  retention.is_urgent = context_.has_started && retention.underreplicated_block_count > 0;
  return retention_id;
}

RetentionId BlockTable::retain_block(const proto::BlockRef& block, const ReplicationPolicy& policy) {
  proto::Manifest manifest;
  *manifest.add_parts()->mutable_block() = block;
  return retain_manifest(manifest, policy);
}

void BlockTable::add_block(RetentionId retention_id, Retention& retention, const proto::BlockRef& reference) {
  const BlockKey key = to_block_key(reference.id());
  BlockEntry& block = get_or_add_block(key);
  block.is_change_deferred = !context_.has_started;
  if (block.is_change_deferred) restored_keys_.push_back(key);
  if (block.retention_ids.empty()) {
    unretained_keys_.erase(key);
    block.replicas.reserve(reference.worker_ids_size());
    block.size_bytes = reference.size_bytes();
    block.crc32c = reference.crc32c();
    // The table knows the locations of a block that is already retained better than the manifest does.
    for (const uint32_t worker_id : reference.worker_ids()) assume_replica(key, block, {worker_id});
  } else if (block.retention_ids.back() == retention_id) {
    return;
  }
  block.was_retained = block.has_size = true;
  block.is_provisional = false;
  block.retention_ids.push_back(retention_id);
  retention.keys.push_back(key);
  retention.unreadable_block_count += !block.is_readable;
  retention.underreplicated_block_count += block.durable_domain_count < retention.policy->replication_factor;
  refresh_block(key, block);
}

void BlockTable::assume_replica(BlockKey key, BlockEntry& block, WorkerId worker_id) {
  if (context_.workers.find_worker(worker_id) == nullptr) return record_holder(block, worker_id.value);
  const bool is_known = find_replica(block, worker_id) != nullptr;
  ReplicaEntry& replica = get_or_add_replica(key, block, worker_id);
  if (replica.is_deleting || (is_known && block.is_complete(replica))) return;
  replica = {.worker_id = worker_id,
             .list_index = replica.list_index,
             .size_bytes = block.size_bytes,
             .is_assumed = true};
  *context_.workers.get_command(worker_id).add_probes() = to_block_id(key);
}

void BlockTable::release_retention(RetentionId retention_id) {
  if (!release_blocks(retention_id)) released_retention_ids_.push_back(retention_id);
}

void BlockTable::release_retentions(const std::vector<RetentionId>& retention_ids) {
  std::ranges::copy(retention_ids, std::back_inserter(released_retention_ids_));
}

void BlockTable::release_whole_retention(RetentionId retention_id) {
  for (bool is_released = false; !is_released;) is_released = release_blocks(retention_id);
}

void BlockTable::continue_releases() {
  for (size_t count = 0; count < kStepBlockCount && !released_retention_ids_.empty();
       released_retention_ids_.pop_front()) {
    count += 1 + retentions_.at(released_retention_ids_.front()).keys.size();
    if (!release_blocks(released_retention_ids_.front())) return;
  }
}

bool BlockTable::release_blocks(RetentionId retention_id) {
  Retention& retention = retentions_.at(retention_id);
  for (size_t count = 0; count < kStepBlockCount && !retention.keys.empty();
       ++count, retention.keys.pop_back()) {
    BlockEntry& block = get_block(retention.keys.back());
    std::erase(block.retention_ids, retention_id);
    if (retention.policy->replication_factor > 0) block.unretained_policy = retention.policy;
    block.is_change_deferred = false;
    refresh_block(retention.keys.back(), block);
  }
  if (!retention.keys.empty()) return false;
  changed_retentions_.erase(retention_id);
  retentions_.erase(retention_id);
  return true;
}

std::vector<BlockKey> BlockTable::take_changed_blocks() {
  std::vector<BlockKey> keys;
  while (!changed_blocks_.empty() && keys.size() < kStepBlockCount)
    keys.push_back(changed_blocks_.extract(changed_blocks_.begin()).value());
  return keys;
}

void BlockTable::expedite_repair(RetentionId retention_id) {
  Retention& retention = retentions_.at(retention_id);
  if (retention.underreplicated_block_count > 0 && !std::exchange(retention.is_urgent, true))
    changed_blocks_.insert(retention.keys.begin(), retention.keys.end());
}

bool BlockTable::is_readable(RetentionId retention_id) const {
  return retentions_.at(retention_id).unreadable_block_count == 0;
}

bool BlockTable::is_durable(RetentionId retention_id) const {
  return is_readable(retention_id) && retentions_.at(retention_id).underreplicated_block_count == 0;
}

std::string BlockTable::describe_unreadable_block(RetentionId retention_id) const {
  for (const BlockKey key : retentions_.at(retention_id).keys) {
    if (!find_block(key)->is_readable) return make_location_error(key).message();
  }
  return {};
}

wire::BlockCondition BlockTable::describe_condition(const proto::BlockRef& located_block) const {
  const BlockKey key = to_block_key(located_block.id());
  wire::BlockCondition condition;
  if (located_block.worker_ids().empty())
    *condition.mutable_location_error() = to_proto(make_location_error(key));
  return condition;
}

Status BlockTable::make_location_error(BlockKey key) const {
  const BlockEntry* block = find_block(key);
  const std::vector<uint32_t> holder_ids = block ? block->last_holder_ids : std::vector<uint32_t>();
  const auto has_returned = [&](uint32_t worker_id) {
    const WorkerEntry* worker = context_.workers.find_worker({worker_id});
    return worker != nullptr && worker->has_inventory;
  };
  const bool is_lost =
      context_.knows_replicas() && !holder_ids.empty() && std::ranges::all_of(holder_ids, has_returned);
  return make_error(is_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                    "block {} has no intact replica on a connected worker (last known workers: [{}])",
                    format_block_key(key), fmt::join(holder_ids, ", "));
}

void BlockTable::fill_locations(proto::Manifest& manifest) const {
  std::set<WorkerId> holder_ids;
  for (proto::Part& part : *manifest.mutable_parts()) {
    part.mutable_block()->clear_worker_ids();
    const BlockEntry* block = find_block(to_block_key(part.block().id()));
    if (block == nullptr) continue;
    for (const ReplicaEntry& replica : block->replicas) {
      if (replica.is_deleting || replica.size_bytes < part.block().size_bytes()) continue;
      part.mutable_block()->add_worker_ids(replica.worker_id.value);
      holder_ids.insert(replica.worker_id);
    }
  }
  manifest.clear_workers();
  for (const WorkerId worker_id : holder_ids) {
    *manifest.add_workers() = context_.workers.find_worker(worker_id)->address;
  }
}

void BlockTable::set_open_segment(BlockKey key, bool is_open) {
  BlockEntry& block = get_or_add_block(key);
  block.is_open_segment = is_open;
  block.is_outside_pages |= is_open;
  refresh_block(key, block);
}

void BlockTable::set_outside_pages(BlockKey key, bool is_outside_pages) {
  if (BlockEntry* block = find_value(shards_[get_shard_index(key)], key))
    block->is_outside_pages = is_outside_pages;
}

void BlockTable::set_first_sequence_number(BlockKey key, uint64_t sequence_number) {
  get_block(key).first_sequence_number = sequence_number;
}

void BlockTable::set_provisional_policy(BlockKey key, std::shared_ptr<const ReplicationPolicy> policy) {
  BlockEntry& block = get_block(key);
  block.is_provisional = policy != nullptr;
  block.unretained_policy = std::move(policy);
  refresh_block(key, block);
}

void BlockTable::revoke_durability(WorkerId worker_id) {
  for (const BlockKey key : list_worker_blocks(worker_id)) {
    BlockEntry& block = get_block(key);
    if (std::exchange(find_replica(block, worker_id)->is_durable, false)) refresh_block(key, block);
  }
}

void BlockTable::begin_inventory(WorkerId worker_id) {
  if (returning_worker_ids_.contains(worker_id))
    context_.workers.get_command(worker_id).set_resets_verification(true);
  revoke_durability(worker_id);
  // The probes and deletions of the previous connection may have been lost.
  for (const BlockKey key : list_worker_blocks(worker_id)) {
    ReplicaEntry& replica = *find_replica(get_block(key), worker_id);
    replica.is_assumed = false;
    replica.is_unlisted = true;
    if (replica.is_deleting) remove_replica(key, worker_id);
  }
}

void BlockTable::apply_inventory_page(WorkerId worker_id, const wire::Inventory& page) {
  for (const wire::Replica& replica : page.replicas()) {
    if (ReplicaEntry* entry = apply_replica(worker_id, replica, /*answers_probe=*/false))
      entry->is_unlisted = false;
  }
  if (page.has_more()) return;
  std::vector<BlockKey> unlisted_keys;
  for (const Shard::pointer entry : worker_blocks_[worker_id]) {
    auto& [key, block] = *entry;
    if (find_replica(block, worker_id)->is_unlisted) unlisted_keys.push_back(key);
    if (!block.is_change_deferred) changed_blocks_.insert(key);
  }
  for (const BlockKey key : unlisted_keys) remove_replica(key, worker_id);
  context_.workers.complete_inventory(worker_id, page);
  returning_worker_ids_.erase(worker_id);
}

ReplicaEntry* BlockTable::apply_replica(WorkerId worker_id, const wire::Replica& replica,
                                        bool answers_probe) {
  const BlockKey key = to_block_key(replica.id());
  if (replica.state() == wire::REPLICA_STATE_ABSENT) {
    remove_replica(key, worker_id);
    return nullptr;
  }
  BlockEntry& block = get_or_add_block(key);
  ReplicaEntry& entry = get_or_add_replica(key, block, worker_id);
  if (!block.has_size && !block.is_open_segment && replica.has_final_crc32c()) {
    block.has_size = true;
    block.size_bytes = replica.size_bytes();
    block.crc32c = replica.final_crc32c();
  }
  const bool is_short = replica.size_bytes() < block.size_bytes;
  // The report of a replica's creation can arrive after the manifest that names the complete block.
  if (entry.is_assumed && is_short && !answers_probe) return &entry;
  if (is_short) record_holder(block, worker_id.value);
  entry.is_assumed = false;
  entry.size_bytes = replica.size_bytes();
  entry.is_durable = replica.state() == wire::REPLICA_STATE_DURABLE &&
                     !returning_worker_ids_.contains(worker_id) &&
                     !context_.workers.find_worker(worker_id)->has_failed_disk;
  refresh_block(key, block);
  return &entry;
}

void BlockTable::remove_worker(WorkerId worker_id) {
  for (const BlockKey key : list_worker_blocks(worker_id)) remove_replica(key, worker_id);
  worker_blocks_.erase(worker_id);
  returning_worker_ids_.insert(worker_id);
}

void BlockTable::delete_replica(BlockKey key, WorkerId worker_id) {
  BlockEntry& block = get_block(key);
  if (std::exchange(get_or_add_replica(key, block, worker_id).is_deleting, true)) return;
  *context_.workers.get_command(worker_id).add_deletions() = to_block_id(key);
  refresh_block(key, block);
}

ReplicaEntry& BlockTable::get_or_add_replica(BlockKey key, BlockEntry& block, WorkerId worker_id) {
  if (ReplicaEntry* replica = find_replica(block, worker_id)) return *replica;
  std::vector<Shard::pointer>& list = worker_blocks_[worker_id];
  list.push_back(&*shards_[get_shard_index(key)].find(key));
  return block.replicas.emplace_back(ReplicaEntry{worker_id, static_cast<uint32_t>(list.size() - 1)});
}

void BlockTable::remove_replica(BlockKey key, WorkerId worker_id) {
  if (find_block(key) == nullptr) return;
  BlockEntry& block = get_block(key);
  const ReplicaEntry* removed = find_replica(block, worker_id);
  if (removed == nullptr) return;
  std::vector<Shard::pointer>& list = worker_blocks_.at(worker_id);
  find_replica(list.back()->second, worker_id)->list_index = removed->list_index;
  list[removed->list_index] = list.back();
  list.pop_back();
  std::erase_if(block.replicas, [&](const ReplicaEntry& replica) { return replica.worker_id == worker_id; });
  record_holder(block, worker_id.value);
  refresh_block(key, block);
}

void BlockTable::refresh_block(BlockKey key, BlockEntry& block) {
  if (!block.is_change_deferred) changed_blocks_.insert(key);
  if (block.replicas.empty() && block.retention_ids.empty() && !block.is_open_segment &&
      !block.is_provisional) {
    update_totals(block);
    shards_[get_shard_index(key)].erase(key);
    unretained_keys_.erase(key);
    return;
  }
  if (block.retention_ids.empty()) unretained_keys_.insert(key);
  bool is_readable = false;
  std::vector<std::string_view> durable_domains;
  durable_domains.reserve(block.replicas.size());
  for (const ReplicaEntry& replica : block.replicas) {
    if (!block.is_complete(replica)) continue;
    is_readable = true;
    if (!replica.is_durable) continue;
    const std::string_view domain = context_.workers.find_worker(replica.worker_id)->address.failure_domain();
    if (!contains_value(durable_domains, domain)) durable_domains.push_back(domain);
  }
  const bool was_readable = std::exchange(block.is_readable, is_readable);
  const uint32_t previous_domain_count = std::exchange(block.durable_domain_count, durable_domains.size());
  update_totals(block);
  if (was_readable == is_readable && previous_domain_count == block.durable_domain_count) return;

  for (const RetentionId retention_id : block.retention_ids) {
    Retention& retention = retentions_.at(retention_id);
    const uint32_t factor = retention.policy->replication_factor;
    if (update_count(retention.unreadable_block_count, !was_readable, !is_readable)) {
      changed_retentions_.insert(retention_id);
    }
    if (update_count(retention.underreplicated_block_count, previous_domain_count < factor,
                     block.durable_domain_count < factor)) {
      changed_retentions_.insert(retention_id);
      retention.is_urgent = false;
    }
  }
}

void BlockTable::update_totals(BlockEntry& block) {
  const bool is_underreplicated =
      (block.is_provisional && block.durable_domain_count < block.unretained_policy->replication_factor) ||
      std::ranges::any_of(block.retention_ids, [&](RetentionId retention_id) {
        return block.durable_domain_count < retentions_.at(retention_id).policy->replication_factor;
      });
  BlockTotals totals{
      .replica_count = static_cast<uint32_t>(block.replicas.size()),
      .unreadable_count = (!block.retention_ids.empty() || block.is_provisional) && !block.is_readable,
      .underreplicated_count = is_underreplicated};
  for (const ReplicaEntry& replica : block.replicas) totals.replica_bytes += replica.size_bytes;
  const BlockTotals previous = std::exchange(block.totals, totals);
  totals_.replica_bytes += totals.replica_bytes - previous.replica_bytes;
  totals_.replica_count += totals.replica_count - previous.replica_count;
  totals_.unreadable_count += totals.unreadable_count - previous.unreadable_count;
  totals_.underreplicated_count += totals.underreplicated_count - previous.underreplicated_count;
}

const BlockEntry* BlockTable::find_block(BlockKey key) const {
  return find_value(shards_[get_shard_index(key)], key);
}

void BlockTable::mark_restored_blocks_changed(size_t block_count) {
  // The blocks of jobs were restored last, and are the most urgent.
  for (; block_count > 0 && !restored_keys_.empty(); --block_count, restored_keys_.pop_back()) {
    const BlockKey key = restored_keys_.back();
    if (find_block(key) == nullptr) continue;
    get_block(key).is_change_deferred = false;
    changed_blocks_.insert(key);
  }
  if (restored_keys_.empty()) restored_keys_.shrink_to_fit();
}

BlockRequirement BlockTable::get_requirement(const BlockEntry& block) const {
  if (block.is_provisional) return {*block.unretained_policy};
  BlockRequirement requirement;
  for (const RetentionId retention_id : block.retention_ids) {
    const Retention& retention = retentions_.at(retention_id);
    const uint32_t factor = retention.policy->replication_factor;
    requirement.policy.replication_factor = std::max(requirement.policy.replication_factor, factor);
    // A reader's retention has no labels, and must not lift those of the block's owner.
    if (requirement.policy.required_labels.empty())
      requirement.policy.required_labels = retention.policy->required_labels;
    requirement.is_urgent |= retention.is_urgent && block.durable_domain_count < factor;
  }
  return requirement;
}

std::vector<BlockKey> BlockTable::list_unretained_blocks(uint64_t writer_id) const {
  return {unretained_keys_.lower_bound({writer_id, 0}),
          unretained_keys_.upper_bound({writer_id, UINT64_MAX})};
}

std::vector<BlockKey> BlockTable::list_worker_blocks(WorkerId worker_id) const {
  std::vector<BlockKey> keys;
  if (!has_replicas(worker_id)) return keys;
  for (const Shard::pointer entry : worker_blocks_.at(worker_id)) keys.push_back(entry->first);
  return keys;
}

bool BlockTable::has_replicas(WorkerId worker_id) const {
  const auto* list = find_value(worker_blocks_, worker_id);
  return list != nullptr && !list->empty();
}

void BlockTable::add_metrics(std::map<std::string, double>& metrics) const {
  for (const Shard& shard : shards_) metrics["lockstep_storage_blocks"] += static_cast<double>(shard.size());
  metrics["lockstep_storage_replicas"] = totals_.replica_count;
  metrics["lockstep_storage_replica_bytes"] = static_cast<double>(totals_.replica_bytes);
  metrics["lockstep_storage_unreadable_blocks"] = totals_.unreadable_count;
  metrics["lockstep_storage_underreplicated_blocks"] = totals_.underreplicated_count;
}

}  // namespace lockstep::storage
