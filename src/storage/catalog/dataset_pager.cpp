#include "storage/catalog/dataset_pager.h"

#include "storage/catalog/catalog_records.h"

namespace lockstep::storage {
namespace {

// These three make a batch fit into one transaction, with its pages.
constexpr size_t kMaximumPageOutDatasetCount = 100;
constexpr size_t kMaximumPageInDatasetCount = 50;
constexpr size_t kMaximumBatchSizeBytes = size_t{200} << 10;
/// A part takes more than 40 bytes, so a larger manifest need not be parsed to know that it exceeds a batch.
constexpr uint64_t kMaximumPartCount = kMaximumBatchSizeBytes / 40;
// These two bound the search of one step.
constexpr size_t kMaximumVisitedDatasetCount = 2000;
constexpr size_t kMaximumVisitedPartCount = 10'000;
/// Each page-out rewrites a page, so a small excess waits for more datasets.
constexpr Duration kPageOutInterval = std::chrono::seconds(1);

}  // namespace

bool DatasetPager::may_be_paged_out(const std::string& name) const {
  return pages_.find_covering_page(name) != nullptr && !datasets_.get_entries().contains(name);
}

void DatasetPager::page_in(std::vector<std::string> names, Callback on_resident) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  awaited_names_.insert(names.begin(), names.end());
  continue_page_in(std::make_shared<PageIn>(PageIn{std::move(names), std::move(on_resident)}), {});
}

void DatasetPager::continue_page_in(const std::shared_ptr<PageIn>& request, Status status) {
  while (status.ok() && request->next_index < request->names.size()) {
    const std::string& name = request->names[request->next_index];
    if (!may_be_paged_out(name)) {
      ++request->next_index;
      continue;
    }
    const wire::PageInfo& info = *pages_.find_covering_page(name);
    const wire::DatasetPage* page = pages_.find_cached_page(info);
    if (page == nullptr)
      return pages_.load_page(info, std::bind_front(&DatasetPager::continue_page_in, this, request));
    page_in_batch(info, *page, *request);
  }
  for (const std::string& name : request->names) awaited_names_.erase(awaited_names_.find(name));
  request->on_resident(status);
}

void DatasetPager::page_in_batch(const wire::PageInfo& info, const wire::DatasetPage& page, PageIn& request) {
  std::vector<wire::PagedDataset> batch;
  for (size_t size_bytes = 0; request.next_index < request.names.size(); ++request.next_index) {
    const std::string& name = request.names[request.next_index];
    if (name > info.last_name() || batch.size() == kMaximumPageInDatasetCount) break;
    const wire::PagedDataset* dataset = find_paged_dataset(page, name);
    if (dataset == nullptr) continue;
    size_bytes += dataset->ByteSizeLong();
    if (size_bytes > kMaximumBatchSizeBytes && !batch.empty()) break;
    batch.push_back(*dataset);
  }
  if (batch.empty()) return;
  Mutation mutation = pages_.remove_datasets(info, batch);
  std::vector<proto::BlockRef> blocks;
  for (const wire::PagedDataset& dataset : batch) {
    wire::PartsRecord parts = parse_parts(dataset);
    mutation.puts.push_back(make_dataset_put(dataset.dataset_id(), dataset.record()));
    if (!parts.parts().empty()) {
      mutation.puts.push_back(parts.has_index_block() ? make_merged_parts_put(dataset.dataset_id(), parts)
                                                      : make_parts_put(dataset.dataset_id(), 0, parts));
    }
    datasets_.add_paged_dataset(dataset, parts);
    for (proto::BlockRef* block : list_blocks(parts)) blocks.push_back(std::move(*block));
  }
  omissions_.submit_page_in(std::move(mutation), blocks);
}

void DatasetPager::page_out_if_due() {
  if (is_page_out_pending_ || context_.uptime < next_page_out_time_ || !context_.knows_replicas() ||
      datasets_.get_entries().size() <= context_.options.resident_dataset_count)
    return;
  is_page_out_pending_ = true;
  context_.log.call_when_durable(std::bind_front(
      &DatasetPager::page_out_batch, this, context_.uptime - context_.options.resident_dataset_duration));
}

void DatasetPager::page_out_batch(Duration idle_time) {
  is_page_out_pending_ = false;
  next_page_out_time_ = context_.uptime + kPageOutInterval;
  const auto& entries = datasets_.get_entries();
  const size_t target_count = context_.options.resident_dataset_count * 9 / 10;
  std::vector<wire::PagedDataset> batch;
  const wire::PageInfo* info = nullptr;
  size_t size_bytes = 0;
  size_t part_count = 0;
  auto entry = entries.lower_bound(next_name_);
  for (size_t visited_count = 0;
       entry != entries.end() && visited_count < kMaximumVisitedDatasetCount &&
       part_count < kMaximumVisitedPartCount && batch.size() < kMaximumPageOutDatasetCount &&
       entries.size() - batch.size() > target_count;
       ++entry, ++visited_count) {
    const wire::PageInfo* target = pages_.find_target_page(entry->first);
    if (!batch.empty() && target != info) break;
    if (target != nullptr && pages_.is_corrupt(*target)) continue;
    part_count += entry->second.part_count;
    std::optional<wire::PagedDataset> dataset = prepare_page_out(entry->second, idle_time);
    if (!dataset) continue;
    if (target != nullptr && pages_.find_cached_page(*target) == nullptr) {
      next_name_ = entry->first;
      is_page_out_pending_ = true;
      return pages_.load_page(*target, [this, idle_time](const Status&) { page_out_batch(idle_time); });
    }
    if ((size_bytes += dataset->ByteSizeLong()) > kMaximumBatchSizeBytes) break;
    info = target;
    batch.push_back(*std::move(dataset));
  }
  next_name_ = entry == entries.end() ? "" : entry->first;
  if (!next_name_.empty() && entries.size() - batch.size() > target_count)
    next_page_out_time_ = context_.uptime;
  if (!batch.empty()) submit_page_out(info, std::move(batch));
}

std::optional<wire::PagedDataset> DatasetPager::prepare_page_out(const DatasetEntry& dataset,
                                                                 Duration idle_time) const {
  const wire::DatasetRecord& record = dataset.record;
  // A page never changes a dataset, so no later compaction can invalidate the pages of a backup.
  if (dataset.last_use_time >= idle_time || record.state() != wire::DATASET_STATE_SEALED ||
      record.has_missing_records_error() || needs_compaction(dataset, context_.options) ||
      dataset.part_count > kMaximumPartCount || awaited_names_.contains(record.name()) ||
      datasets_.find_pinning_job(record.name()))
    return std::nullopt;
  wire::PartsRecord parts = datasets_.get_parts(dataset);
  const uint32_t factor = datasets_.get_policy(dataset).replication_factor;
  for (proto::BlockRef* reference : list_blocks(parts)) {
    const BlockKey key = to_block_key(reference->id());
    const BlockEntry& block = *blocks_.find_block(key);
    if (block.retention_ids.size() != 1 || block.is_open_segment || block.replicas.size() != factor ||
        block.durable_domain_count != factor || collector_.protects_writer(key.writer_id))
      return std::nullopt;
    reference->clear_worker_ids();
    for (const ReplicaEntry& replica : block.replicas) {
      if (context_.workers.is_draining(replica.worker_id)) return std::nullopt;
      reference->add_worker_ids(replica.worker_id.value);
    }
  }
  wire::PagedDataset paged;
  paged.set_dataset_id(dataset.id);
  *paged.mutable_record() = record;
  paged.set_parts(parts.SerializeAsString());
  paged.set_record_count(dataset.record_count);
  paged.set_size_bytes(dataset.size_bytes);
  if (paged.ByteSizeLong() > kMaximumBatchSizeBytes) return std::nullopt;
  return paged;
}

void DatasetPager::submit_page_out(const wire::PageInfo* info, std::vector<wire::PagedDataset> batch) {
  Mutation mutation = pages_.add_datasets(info, batch);
  std::vector<std::vector<RetentionId>> retention_ids;
  for (const wire::PagedDataset& dataset : batch) {
    mutation.deletes.push_back({.key = get_dataset_key_prefix(dataset.dataset_id()), .is_prefix = true});
    recovery_.remove_dataset(dataset.dataset_id());
    retention_ids.push_back(datasets_.remove_paged_dataset(dataset.record().name()));
  }
  is_page_out_pending_ = true;
  context_.log.submit_mutation(std::move(mutation), [this, batch = std::move(batch), retention_ids] {
    is_page_out_pending_ = false;
    for (size_t index = 0; index < batch.size(); ++index) forget_blocks(batch[index], retention_ids[index]);
  });
}

void DatasetPager::forget_blocks(const wire::PagedDataset& dataset,
                                 const std::vector<RetentionId>& retention_ids) {
  const DatasetEntry* resident = datasets_.find_entry(dataset.record().name());
  wire::PartsRecord parts = parse_parts(dataset);
  if (resident == nullptr || resident->id != dataset.dataset_id()) {
    for (const proto::BlockRef* block : list_blocks(parts))
      collector_.set_paged_out(to_block_key(block->id()));
  }
  for (const RetentionId retention_id : retention_ids) blocks_.release_whole_retention(retention_id);
  for (const proto::BlockRef* reference : list_blocks(parts)) {
    for (const uint32_t worker_id : reference->worker_ids()) {
      const BlockEntry* block = blocks_.find_block(to_block_key(reference->id()));
      const WorkerEntry* worker = context_.workers.find_worker({worker_id});
      if (block != nullptr && block->retention_ids.empty() && worker != nullptr && worker->has_inventory)
        omissions_.omit_replica({worker_id}, dataset.record().name(), *reference);
    }
  }
}

}  // namespace lockstep::storage
