#include "storage/catalog/page_store.h"

#include "storage/catalog/catalog_records.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr uint32_t kPageFormatVersion = 1;
/// Each change rewrites a page, and each page costs a new leader about 100 bytes.
constexpr size_t kMaximumPageSizeBytes = size_t{256} << 10;
constexpr size_t kSplitPageSizeBytes = kMaximumPageSizeBytes * 7 / 8;
constexpr size_t kMaximumCachedPageCount = 32;
constexpr uint64_t kDirectoryShardCount = 64;
constexpr size_t kMaximumAccessesSizeBytes = 200;

std::string get_page_key(uint64_t page_id) { return fmt::format("{}{:012}", kPageKeyPrefix, page_id); }

const std::string& get_name(const wire::PagedDataset& dataset) { return dataset.record().name(); }

void add_accesses(const wire::DatasetPage& page, wire::PageInfo& info) {
  std::set<std::string> known_accesses;
  size_t size_bytes = 0;
  for (const wire::PagedDataset& dataset : page.datasets()) {
    wire::DatasetRecord access;
    access.set_user(dataset.record().user());
    *access.mutable_readers() = dataset.record().readers();
    if (!known_accesses.insert(access.SerializeAsString()).second) continue;
    size_bytes += access.ByteSizeLong();
    if (size_bytes > kMaximumAccessesSizeBytes) return info.clear_accesses();
    *info.add_accesses() = std::move(access);
  }
}

wire::PageInfo describe_page(const wire::DatasetPage& page) {
  wire::PageInfo info;
  info.set_first_name(get_name(page.datasets(0)));
  info.set_last_name(get_name(*page.datasets().rbegin()));
  info.set_dataset_count(page.datasets_size());
  info.set_oldest_creation_time(page.datasets(0).record().creation_time());
  for (const wire::PagedDataset& dataset : page.datasets()) {
    const double creation_time = dataset.record().creation_time();
    info.set_size_bytes(info.size_bytes() + dataset.size_bytes());
    info.set_oldest_creation_time(std::min(info.oldest_creation_time(), creation_time));
    info.set_newest_creation_time(std::max(info.newest_creation_time(), creation_time));
    info.set_last_page_out_number(std::max(info.last_page_out_number(), dataset.page_out_number()));
  }
  add_accesses(page, info);
  return info;
}

Result<wire::DatasetPage> parse_page(const wire::PageInfo& info, const std::string& value) {
  const std::string key = get_page_key(info.page_id());
  wire::DatasetPage page;
  if (compute_entry_hash(key, value) != info.hash() || !page.ParseFromString(value)) {
    return make_error(ErrorCode::kDataLoss,
                      "the etcd key {}, which holds the datasets from '{}' to '{}', is missing or corrupt",
                      key, info.first_name(), info.last_name());
  }
  if (page.format_version() == kPageFormatVersion) return page;
  return make_error(ErrorCode::kFailedPrecondition, "the etcd key {} has format version {}, expected {}", key,
                    page.format_version(), kPageFormatVersion);
}

}  // namespace

void PageStore::restore_directory(const wire::PageDirectoryRecord& record) {
  for (const wire::PageInfo& info : record.pages()) directory_[info.first_name()] = info;
  context_.has_pages = !directory_.empty();
}

void PageStore::restore_totals(const wire::PageTotalsRecord& record) {
  totals_ = record;
  for (const auto& user : record.users()) user_bytes_[user.name()] = user.size_bytes();
  for (const auto& holder : record.holders()) holders_[{holder.worker_id()}] = holder;
}

PageStore::Directory::const_iterator PageStore::find_first_page(std::string_view name) const {
  const auto next = directory_.upper_bound(name);
  return next != directory_.begin() && name <= std::prev(next)->second.last_name() ? std::prev(next) : next;
}

const wire::PageInfo* PageStore::find_covering_page(std::string_view name) const {
  const auto page = find_first_page(name);
  return page != directory_.end() && page->first <= name ? &page->second : nullptr;
}

const wire::PageInfo* PageStore::find_target_page(std::string_view name) const {
  if (directory_.empty()) return nullptr;
  const auto next = directory_.upper_bound(name);
  return &(next == directory_.begin() ? next : std::prev(next))->second;
}

const wire::DatasetPage* PageStore::find_cached_page(const wire::PageInfo& info) {
  const auto entry = std::ranges::find(cache_, info.page_id(), &decltype(cache_)::value_type::first);
  if (entry == cache_.end()) return nullptr;
  cache_.splice(cache_.begin(), cache_, entry);
  return &entry->second;
}

void PageStore::load_page(const wire::PageInfo& info, LoadCallback on_loaded) {
  std::vector<LoadCallback>& callbacks = load_callbacks_[info.page_id()];
  callbacks.push_back(std::move(on_loaded));
  if (callbacks.size() > 1) return;
  context_.log.submit_read(get_page_key(info.page_id()),
                           std::bind_front(&PageStore::handle_page_read, this, info));
}

void PageStore::handle_page_read(const wire::PageInfo& info, const std::string& value) {
  Result<wire::DatasetPage> page = parse_page(info, value);
  const Status status = page.status();
  if (status.ok()) {
    errors_.erase(info.page_id());
    cache_page(info.page_id(), *std::move(page));
  } else {
    errors_[info.page_id()] = status;
  }
  const auto callbacks = load_callbacks_.extract(info.page_id());
  for (const LoadCallback& callback : callbacks.mapped()) callback(status);
}

void PageStore::cache_page(uint64_t page_id, wire::DatasetPage page) {
  cache_.emplace_front(page_id, std::move(page));
  if (cache_.size() > kMaximumCachedPageCount) cache_.pop_back();
}

void PageStore::evict_page(uint64_t page_id) {
  cache_.remove_if([&](const auto& entry) { return entry.first == page_id; });
}

Mutation PageStore::add_datasets(const wire::PageInfo* info, std::vector<wire::PagedDataset> datasets) {
  totals_.set_page_out_count(totals_.page_out_count() + 1);
  for (wire::PagedDataset& dataset : datasets) {
    dataset.set_page_out_number(totals_.page_out_count());
    update_totals(dataset, 1);
  }
  if (info != nullptr) std::ranges::copy(find_cached_page(*info)->datasets(), std::back_inserter(datasets));
  std::ranges::sort(datasets, {}, get_name);
  return replace_page(info, std::move(datasets));
}

Mutation PageStore::remove_datasets(const wire::PageInfo& info,
                                    const std::vector<wire::PagedDataset>& datasets) {
  std::set<std::string_view> names;
  for (const wire::PagedDataset& dataset : datasets) {
    names.insert(get_name(dataset));
    update_totals(dataset, -1);
  }
  std::vector<wire::PagedDataset> remaining;
  std::ranges::copy_if(find_cached_page(info)->datasets(), std::back_inserter(remaining),
                       [&](const wire::PagedDataset& dataset) { return !names.contains(get_name(dataset)); });
  return replace_page(&info, std::move(remaining));
}

void PageStore::update_totals(const wire::PagedDataset& dataset, int sign) {
  if ((user_bytes_[dataset.record().user()] += sign * dataset.size_bytes()) == 0)
    user_bytes_.erase(dataset.record().user());
  wire::PartsRecord parts = parse_parts(dataset);
  for (const proto::BlockRef* block : list_blocks(parts)) {
    totals_.set_block_count(totals_.block_count() + sign);
    for (const uint32_t worker_id : block->worker_ids()) {
      wire::PageTotalsRecord::Holder& holder = holders_[{worker_id}];
      holder.set_worker_id(worker_id);
      holder.set_replica_count(holder.replica_count() + sign);
      holder.set_size_bytes(holder.size_bytes() + sign * block->size_bytes());
      if (holder.replica_count() == 0) holders_.erase({worker_id});
    }
  }
}

Mutation PageStore::replace_page(const wire::PageInfo* info, std::vector<wire::PagedDataset> datasets) {
  Mutation mutation;
  std::set<uint64_t> page_ids;
  uint64_t page_id = 0;
  if (info != nullptr) {
    page_ids.insert(page_id = info->page_id());
    evict_page(page_id);
    directory_.erase(directory_.find(info->first_name()));
    if (datasets.empty()) mutation.deletes.push_back({get_page_key(page_id)});
  }
  size_t remaining_bytes = 0;
  for (const wire::PagedDataset& dataset : datasets) remaining_bytes += dataset.ByteSizeLong();
  for (auto dataset = datasets.begin(); dataset != datasets.end(); page_id = 0) {
    // Names mostly ascend, so the first page of a split stays nearly full.
    const size_t limit_bytes = remaining_bytes > kMaximumPageSizeBytes ? kSplitPageSizeBytes : SIZE_MAX;
    wire::DatasetPage page;
    size_t size_bytes = 0;
    do {
      size_bytes += dataset->GetCachedSize();
      *page.add_datasets() = std::move(*dataset++);
    } while (dataset != datasets.end() && size_bytes + dataset->GetCachedSize() <= limit_bytes);
    remaining_bytes -= size_bytes;
    if (page_id == 0) totals_.set_last_page_id(page_id = totals_.last_page_id() + 1);
    page_ids.insert(page_id);
    mutation.puts.push_back(add_page(page_id, std::move(page)));
  }
  context_.has_pages = !directory_.empty();
  store_directory(page_ids, mutation);
  return mutation;
}

PutOperation PageStore::add_page(uint64_t page_id, wire::DatasetPage page) {
  page.set_format_version(kPageFormatVersion);
  PutOperation put{get_page_key(page_id), page.SerializeAsString()};
  wire::PageInfo info = describe_page(page);
  info.set_page_id(page_id);
  info.set_hash(compute_entry_hash(put.key, put.value));
  directory_[info.first_name()] = info;
  cache_page(page_id, std::move(page));
  return put;
}

void PageStore::store_directory(const std::set<uint64_t>& changed_page_ids, Mutation& mutation) {
  std::map<uint64_t, wire::PageDirectoryRecord> shards;
  for (const uint64_t page_id : changed_page_ids) shards[page_id % kDirectoryShardCount];
  uint64_t digest = 0;
  for (const auto& [name, info] : directory_) {
    digest += info.hash();
    if (auto* shard = find_value(shards, info.page_id() % kDirectoryShardCount)) *shard->add_pages() = info;
  }
  for (const auto& [index, shard] : shards) mutation.puts.push_back(make_page_directory_put(index, shard));
  totals_.clear_users();
  totals_.clear_holders();
  for (const auto& [name, size_bytes] : user_bytes_) {
    wire::PageTotalsRecord::User& user = *totals_.add_users();
    user.set_name(name);
    user.set_size_bytes(size_bytes);
  }
  for (const auto& [worker_id, holder] : holders_) *totals_.add_holders() = holder;
  mutation.puts.push_back(make_page_totals_put(totals_));
  mutation.puts.push_back({kPageDigestKey, format_digest(digest)});
}

void PageStore::add_metrics(std::map<std::string, double>& metrics) const {
  metrics["lockstep_storage_pages"] = static_cast<double>(directory_.size());
  double& dataset_count = metrics["lockstep_storage_paged_out_datasets"];
  for (const auto& [name, info] : directory_) dataset_count += info.dataset_count();
  metrics["lockstep_storage_blocks"] += static_cast<double>(totals_.block_count());
  for (const auto& [worker_id, holder] : holders_) {
    const WorkerEntry* worker = context_.workers.find_worker(worker_id);
    const auto replica_count = static_cast<double>(holder.replica_count());
    const uint64_t durable_count =
        worker == nullptr || worker->has_failed_disk ? 0 : worker->durable_omitted_count;
    metrics["lockstep_storage_underreplicated_blocks"] +=
        std::max(0.0, replica_count - static_cast<double>(durable_count));
    if (worker == nullptr) continue;
    metrics["lockstep_storage_replicas"] += replica_count;
    metrics["lockstep_storage_replica_bytes"] += static_cast<double>(holder.size_bytes());
  }
}

void PageStore::add_warnings(std::vector<std::string>& warnings) const {
  if (errors_.empty()) return;
  warnings.push_back(fmt::format("{} page(s) of the catalog cannot be read, so some garbage is kept: {}",
                                 errors_.size(), errors_.begin()->second.message()));
}

const wire::PagedDataset* find_paged_dataset(const wire::DatasetPage& page, std::string_view name) {
  const auto dataset = std::partition_point(page.datasets().begin(), page.datasets().end(),
                                            [&](const auto& other) { return get_name(other) < name; });
  return dataset != page.datasets().end() && get_name(*dataset) == name ? &*dataset : nullptr;
}

wire::PartsRecord parse_parts(const wire::PagedDataset& dataset) {
  wire::PartsRecord parts;
  const bool is_parsed = parts.ParseFromString(dataset.parts());
  LOCKSTEP_CHECK(is_parsed);
  return parts;
}

std::vector<proto::BlockRef*> list_blocks(wire::PartsRecord& parts) {
  std::vector<proto::BlockRef*> blocks;
  for (proto::Part& part : *parts.mutable_parts()) blocks.push_back(part.mutable_block());
  if (parts.has_index_block()) blocks.push_back(parts.mutable_index_block());
  return blocks;
}

}  // namespace lockstep::storage
