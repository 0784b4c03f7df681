#include "storage/catalog/dataset_compactor.h"

namespace lockstep::storage {
namespace {

/// A worker holds a merged block in memory, and one task reads it.
constexpr uint64_t kMergedBlockSizeBytes = uint64_t{64} << 20;
constexpr size_t kMaximumCompactionCount = 2;
/// The new manifest is one value of one metadata transaction.
constexpr size_t kMaximumMergedManifestSizeBytes = 1'000'000;
constexpr uint64_t kMaximumDatasetSizeBytes = uint64_t{128} << 30;
constexpr uint32_t kMaximumPartitionCount = 20'000;
/// The result of a merge is lost if its worker restarts or reconnects.
constexpr Duration kMergeTimeout = std::chrono::minutes(2);
constexpr double kRetryDelaySeconds = 30;
/// For a dataset that was pinned or unreadable, which has cost no merge.
constexpr double kUnstartedRetryDelaySeconds = 3;

/// Returns the end of the parts from `first_index` on that form one new block.
int find_merge_end(const proto::Manifest& manifest, int first_index) {
  if (first_index == manifest.parts_size()) return first_index;
  uint64_t size_bytes = manifest.parts(first_index).block().size_bytes();
  int index = first_index + 1;
  for (; index < manifest.parts_size(); ++index) {
    size_bytes += manifest.parts(index).block().size_bytes();
    if (size_bytes > kMergedBlockSizeBytes) break;
  }
  return index;
}

/// Whether reading the blocks in order gives the records in the order of their partitions.
bool has_ascending_keys(const proto::Manifest& manifest) {
  uint64_t previous_key = 0;
  for (const proto::Part& part : manifest.parts()) {
    for (const uint64_t key : part.section_keys()) {
      if (key < std::exchange(previous_key, key)) return false;
    }
  }
  return true;
}

/// Returns an upper bound. In shuffled output, each merged block has a section of each of `key_count` keys.
size_t estimate_merged_manifest_size_bytes(const proto::Manifest& manifest, size_t key_count) {
  constexpr size_t kMaximumBlockEntrySizeBytes = 128;
  constexpr size_t kMaximumSectionEntrySizeBytes = 15;
  size_t size_bytes = 0;
  for (int index = 0; index < manifest.parts_size();) {
    const int end_index = find_merge_end(manifest, index);
    size_bytes += kMaximumBlockEntrySizeBytes;
    if (end_index == index + 1) {
      size_bytes += manifest.parts(index++).ByteSizeLong();
      continue;
    }
    size_t section_count = 0;
    for (; index < end_index; ++index) section_count += manifest.parts(index).section_keys_size();
    size_bytes += std::min(section_count, key_count) * kMaximumSectionEntrySizeBytes;
  }
  return size_bytes;
}

}  // namespace

bool needs_compaction(const DatasetEntry& dataset, const CatalogOptions& options) {
  return options.compaction_bytes_per_second > 0 && !dataset.index_block && !dataset.record.has_error() &&
         dataset.part_count >= 2 * (dataset.size_bytes / kMergedBlockSizeBytes + 1) &&
         dataset.size_bytes <= kMaximumDatasetSizeBytes &&
         dataset.record.partition_count() <= kMaximumPartitionCount;
}

void DatasetCompactor::add_sealed_dataset(const DatasetEntry& dataset) {
  if (!needs_compaction(dataset, context_.options)) return;
  queue_candidate(std::min(dataset.record.creation_time(), context_.clock.get_unix_time()),
                  {dataset.record.name(), dataset.id, dataset.part_count});
}

void DatasetCompactor::queue_candidate(double due_time_seconds, Candidate candidate) {
  queued_part_count_ += candidate.part_count;
  queue_.emplace(due_time_seconds, std::move(candidate));
}

DatasetEntry* DatasetCompactor::find_dataset(const Candidate& candidate) {
  DatasetEntry* dataset = datasets_.find_entry(candidate.name);
  return dataset != nullptr && dataset->id == candidate.dataset_id &&
                 needs_compaction(*dataset, context_.options)
             ? dataset
             : nullptr;
}

void DatasetCompactor::advance_compactions() {
  if (!context_.knows_replicas()) return;
  // Only a compacted dataset can be paged out.
  while ((queued_part_count_ > context_.options.compaction_block_count ||
          queue_.size() > context_.options.resident_dataset_count) &&
         compactions_.size() < kMaximumCompactionCount &&
         queue_.begin()->first <= context_.clock.get_unix_time()) {
    compactions_.push_back({.candidate = std::move(queue_.extract(queue_.begin()).mapped())});
    queued_part_count_ -= compactions_.back().candidate.part_count;
  }
  compactions_.remove_if([this](Compaction& compaction) {
    const bool has_ended = advance_compaction(compaction);
    if (has_ended) end_compaction(compaction);
    return has_ended;
  });
}

bool DatasetCompactor::advance_compaction(Compaction& compaction) {
  DatasetEntry* dataset = find_dataset(compaction.candidate);
  if (dataset == nullptr) return true;
  const DatasetView* view = datasets_.find_view(compaction.candidate.name);
  if (view == nullptr || view->dataset_id != dataset->id || !view->is_sealed) return false;

  if (compaction.next_part_index == 0) {
    compaction.merges_partitions =
        dataset->record.permits_repartitioning() && has_ascending_keys(view->manifest);
    const size_t key_count =
        view->is_stream || compaction.merges_partitions ? 1 : view->manifest.partition_count();
    if (estimate_merged_manifest_size_bytes(view->manifest, key_count) > kMaximumMergedManifestSizeBytes)
      return true;
  }
  // A new leader resumes a job from the manifest of its stream.
  compaction.has_failed |= datasets_.find_pinning_job(compaction.candidate.name).has_value();
  const auto is_readable = std::bind_front(&BlockTable::is_readable, &blocks_);
  compaction.has_failed |= !std::ranges::all_of(dataset->retention_ids, is_readable) ||
                           !std::ranges::all_of(compaction.retention_ids, is_readable);
  if (compaction.merge) {
    compaction.has_failed |= context_.uptime >= compaction.merge->deadline ||
                             context_.workers.find_worker(compaction.merge->worker_id) == nullptr;
  }
  while (!compaction.has_failed && !compaction.merge && !compaction.new_parts.has_index_block()) {
    if (context_.uptime < next_merge_time_) return false;
    compaction.has_failed = !start_next_merge(compaction, *dataset);
  }
  if (compaction.has_failed) return true;

  if (compaction.merge ||
      !std::ranges::all_of(compaction.retention_ids, std::bind_front(&BlockTable::is_durable, &blocks_))) {
    return false;
  }
  datasets_.replace_parts(*dataset, compaction.new_parts);
  recovery_.remove_dataset(dataset->id);
  return true;
}

bool DatasetCompactor::start_next_merge(Compaction& compaction, const DatasetEntry& dataset) {
  const proto::Manifest& manifest = datasets_.find_view(dataset.record.name())->manifest;
  wire::MergeParts command;
  proto::Manifest& sources = *command.mutable_sources();
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  for (const int end_index = find_merge_end(manifest, compaction.next_part_index);
       compaction.next_part_index < end_index; ++compaction.next_part_index) {
    proto::Part& source = *sources.add_parts() = manifest.parts(compaction.next_part_index);
    size_bytes += source.block().size_bytes();
    if (dataset.record.is_stream()) source.set_section_keys(0, compaction.new_parts.parts_size());
    if (compaction.merges_partitions)
      std::fill(source.mutable_section_keys()->begin(), source.mutable_section_keys()->end(), 0);
    record_count += count_distinct_records(source);
  }
  if (sources.parts_size() == 1) {
    add_new_part(compaction, dataset, sources.parts(0));
    return true;
  }

  const ReplicationPolicy policy = datasets_.get_policy(dataset);
  const auto targets = context_.workers.select_targets({.replication_factor = policy.replication_factor,
                                                        .target_count = policy.replication_factor,
                                                        .required_labels = policy.required_labels});
  const auto is_usable = [](const WorkerEntry* worker) {
    return worker->health != HealthState::kQuarantined && !worker->is_full;
  };
  if (std::ranges::count_if(targets, is_usable) < policy.replication_factor) return false;
  compaction.merge = {context_.generate_id(), targets[0]->get_id(), context_.uptime + kMergeTimeout,
                      record_count, /*is_index=*/sources.parts().empty()};
  next_merge_time_ = context_.uptime + from_seconds(static_cast<double>(size_bytes) /
                                                    context_.options.compaction_bytes_per_second);
  recovery_.add_writers(dataset.id);
  if (compaction.merge->is_index)
    command.set_index_content(
        encode_compaction_index(datasets_.find_view(dataset.record.name())->manifest, compaction.new_parts));
  command.set_block_writer_id(compaction.merge->is_index ? get_index_writer_id(dataset.id)
                                                         : get_merged_writer_id(dataset.id));
  blocks_.fill_locations(sources);
  command.set_writer_id(compaction.merge->writer_id);
  for (const WorkerEntry* target : targets) *command.add_targets() = target->address;
  command.set_replication_factor(policy.replication_factor);
  *command.mutable_required_labels() = dataset.record.required_labels();
  *context_.workers.get_command(targets[0]->get_id()).add_merges() = std::move(command);
  return true;
}

void DatasetCompactor::handle_merge_result(const wire::MergeResult& result) {
  for (Compaction& compaction : compactions_) {
    if (!compaction.merge || compaction.merge->writer_id != result.writer_id()) continue;
    const DatasetEntry* dataset = find_dataset(compaction.candidate);
    compaction.has_failed = dataset == nullptr || !result.has_part() ||
                            count_distinct_records(result.part()) != compaction.merge->record_count;
    if (!compaction.has_failed) add_new_part(compaction, *dataset, result.part());
    compaction.merge.reset();
  }
}

void DatasetCompactor::add_new_part(Compaction& compaction, const DatasetEntry& dataset, proto::Part part) {
  compaction.retention_ids.push_back(blocks_.retain_block(part.block(), datasets_.get_policy(dataset)));
  if (compaction.merge && compaction.merge->is_index) {
    *compaction.new_parts.mutable_index_block() = part.block();
  } else {
    *compaction.new_parts.add_parts() = std::move(part);
  }
}

void DatasetCompactor::end_compaction(const Compaction& compaction) {
  recovery_.remove_writers(compaction.candidate.dataset_id);
  for (const RetentionId retention_id : compaction.retention_ids) blocks_.release_retention(retention_id);
  if (!compaction.has_failed) return;
  const double delay_seconds =
      compaction.next_part_index > 0 ? kRetryDelaySeconds : kUnstartedRetryDelaySeconds;
  queue_candidate(context_.clock.get_unix_time() + delay_seconds, compaction.candidate);
}

}  // namespace lockstep::storage
