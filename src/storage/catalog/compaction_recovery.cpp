#include "storage/catalog/compaction_recovery.h"

#include <algorithm>

#include "storage/format/checksummed_message.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

}  // namespace

std::string encode_compaction_index(const proto::Manifest& sources, const wire::PartsRecord& merged_parts) {
  wire::CompactionIndex index;
  for (const proto::Part& part : merged_parts.parts())
    (*index.add_parts() = part).mutable_block()->clear_worker_ids();
  for (const proto::Part& part : sources.parts()) index.add_source_unique_ids(part.block().id().unique_id());
  return encode_checksummed(index);
}

void CompactionRecovery::await_indexes() {
  for (const auto& [name, dataset] : datasets_.get_entries()) {
    if (dataset.index_block || dataset.record.creation_generation() == context_.generation) continue;
    awaited_datasets_[dataset.id] = name;
    add_writers(dataset.id);
  }
}

void CompactionRecovery::add_writers(uint64_t dataset_id) {
  collector_.add_writer(get_merged_writer_id(dataset_id));
  collector_.add_writer(get_index_writer_id(dataset_id));
}

void CompactionRecovery::remove_writers(uint64_t dataset_id) {
  if (awaited_datasets_.contains(dataset_id)) return;
  collector_.remove_writer(get_merged_writer_id(dataset_id));
  collector_.remove_writer(get_index_writer_id(dataset_id));
}

void CompactionRecovery::remove_dataset(uint64_t dataset_id) {
  if (awaited_datasets_.erase(dataset_id) > 0) remove_writers(dataset_id);
}

void CompactionRecovery::examine_block(BlockKey key) {
  if (!awaited_datasets_.contains(get_index_writer_id(key.writer_id))) return;
  const BlockEntry* block = blocks_.find_block(key);
  if (block != nullptr && !candidates_.contains(key)) request_content(key, candidates_[key]);
}

void CompactionRecovery::request_content(BlockKey key, Candidate& candidate) {
  const std::vector<ReplicaEntry>& replicas = blocks_.find_block(key)->replicas;
  if (replicas.empty()) return;
  const ReplicaEntry& replica = replicas[candidate.request_count++ % replicas.size()];
  proto::BlockRef& request = *context_.workers.get_command(replica.worker_id).add_index_reads();
  *request.mutable_id() = to_block_id(key);
  request.set_size_bytes(replica.size_bytes);
}

void CompactionRecovery::handle_index_content(const wire::IndexContent& answer) {
  Candidate* candidate = find_value(candidates_, to_block_key(answer.id()));
  if (candidate == nullptr || candidate->index) return;
  candidate->index = decode_checksummed<wire::CompactionIndex>(answer.content());
  *candidate->block.mutable_id() = answer.id();
  candidate->block.set_size_bytes(answer.content().size());
  candidate->block.set_crc32c(compute_crc32c(to_bytes(answer.content())));
  adopt_index_if_possible(to_block_key(answer.id()), *candidate);
}

void CompactionRecovery::retry_candidates() {
  if (context_.uptime < next_retry_time_) return;
  next_retry_time_ = context_.uptime + kRetryInterval;
  std::erase_if(candidates_, [this](const auto& entry) {
    return !awaited_datasets_.contains(get_index_writer_id(entry.first.writer_id)) ||
           blocks_.find_block(entry.first) == nullptr;
  });
  for (auto& [key, candidate] : candidates_) {
    if (!candidate.index) request_content(key, candidate);
    adopt_index_if_possible(key, candidate);
  }
}

bool CompactionRecovery::can_adopt_index(const DatasetEntry& dataset,
                                         const wire::CompactionIndex& index) const {
  const DatasetView* view = datasets_.find_view(dataset.record.name());
  if (view == nullptr || std::cmp_not_equal(view->manifest.parts_size(), dataset.part_count)) return false;
  // Jobs and writers can depend on the manifest of a verified stream.
  if (dataset.record.verified_generation() == context_.generation &&
      (dataset.record.state() != wire::DATASET_STATE_SEALED ||
       datasets_.find_pinning_job(dataset.record.name())))
    return false;
  std::unordered_set<uint64_t> covered_ids(index.source_unique_ids().begin(),
                                           index.source_unique_ids().end());
  for (const proto::Part& part : index.parts()) {
    const BlockEntry* block = blocks_.find_block(to_block_key(part.block().id()));
    const auto is_complete = [&](const ReplicaEntry& replica) {
      return !replica.is_deleting && replica.size_bytes >= part.block().size_bytes();
    };
    if (block == nullptr || std::ranges::none_of(block->replicas, is_complete)) return false;
    covered_ids.insert(part.block().id().unique_id());
  }
  return std::ranges::all_of(view->manifest.parts(), [&](const proto::Part& part) {
    return covered_ids.contains(part.block().id().unique_id());
  });
}

void CompactionRecovery::adopt_index_if_possible(BlockKey key, const Candidate& candidate) {
  const std::string* name = find_value(awaited_datasets_, get_index_writer_id(key.writer_id));
  if (name == nullptr || !candidate.index) return;
  DatasetEntry& dataset = *datasets_.find_entry(*name);
  if (!can_adopt_index(dataset, *candidate.index)) return;

  wire::PartsRecord parts;
  *parts.mutable_parts() = candidate.index->parts();
  *parts.mutable_index_block() = candidate.block;
  dataset.record_count = 0;
  for (const proto::Part& part : parts.parts()) dataset.record_count += count_distinct_records(part);
  dataset.record.set_state(wire::DATASET_STATE_SEALED);
  dataset.record.clear_error();
  dataset.record.clear_missing_records_error();
  dataset.record.set_verified_generation(context_.generation);
  dataset.record.set_adoption_generation(context_.generation);
  datasets_.replace_parts(dataset, parts);
  // Only a sealed dataset is compacted, so the index has all the records of a stream that was restored as
  // open.
  close_stream_(dataset);
  datasets_.set_wait_reason(dataset, "");
  remove_dataset(dataset.id);
}

}  // namespace lockstep::storage
