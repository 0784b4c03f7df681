// The pages that hold the paged-out datasets: their directory, their totals and a cache
// (docs/formats/paging.md).
#pragma once

#include <list>

#include "proto/storage_records.pb.h"
#include "storage/catalog/catalog_context.h"

namespace lockstep::storage {

/// Its state includes the mutations that are not durable yet. Only a cached page can change.
class PageStore {
 public:
  using Directory = std::map<std::string, wire::PageInfo, std::less<>>;  ///< By first_name.
  using LoadCallback = std::function<void(const Status&)>;

  explicit PageStore(CatalogContext& context) : context_(context) {}

  void restore_directory(const wire::PageDirectoryRecord& record);
  void restore_totals(const wire::PageTotalsRecord& record);

  const Directory& get_directory() const { return directory_; }
  /// Returns the first page whose last name is at least `name`.
  Directory::const_iterator find_first_page(std::string_view name) const;
  /// Returns nullptr if `name` is outside the range of every page, and so not paged out.
  const wire::PageInfo* find_covering_page(std::string_view name) const;
  /// Returns the page to which a dataset with `name` has to be added, or nullptr if there is no page.
  const wire::PageInfo* find_target_page(std::string_view name) const;

  /// Returns nullptr unless the page is cached. Valid until the next change or load.
  const wire::DatasetPage* find_cached_page(const wire::PageInfo& info);
  /// Reads a page that is not cached, and fails with kDataLoss if it is corrupt. An earlier caller's
  /// `on_loaded` may change the page, so each has to look it up again.
  void load_page(const wire::PageInfo& info, LoadCallback on_loaded);
  void evict_page(uint64_t page_id);
  bool is_corrupt(const wire::PageInfo& info) const { return errors_.contains(info.page_id()); }

  /// These two return the mutation that stores the change. `info` is cached, or null for the first page.
  Mutation add_datasets(const wire::PageInfo* info, std::vector<wire::PagedDataset> datasets);
  Mutation remove_datasets(const wire::PageInfo& info, const std::vector<wire::PagedDataset>& datasets);

  uint64_t get_page_out_count() const { return totals_.page_out_count(); }
  const std::map<std::string, uint64_t>& get_user_bytes() const { return user_bytes_; }
  bool has_replicas(WorkerId worker_id) const { return holders_.contains(worker_id); }
  void add_metrics(std::map<std::string, double>& metrics) const;
  void add_warnings(std::vector<std::string>& warnings) const;

 private:
  void handle_page_read(const wire::PageInfo& info, const std::string& value);
  void cache_page(uint64_t page_id, wire::DatasetPage page);
  /// `sign` is 1 or -1.
  void update_totals(const wire::PagedDataset& dataset, int sign);
  /// Replaces the page by as many as `datasets` fill, possibly none.
  Mutation replace_page(const wire::PageInfo* info, std::vector<wire::PagedDataset> datasets);
  PutOperation add_page(uint64_t page_id, wire::DatasetPage page);
  void store_directory(const std::set<uint64_t>& changed_page_ids, Mutation& mutation);

  CatalogContext& context_;
  Directory directory_;
  wire::PageTotalsRecord totals_;  ///< The next two members replace its `users` and `holders`.
  std::map<std::string, uint64_t> user_bytes_;
  std::map<WorkerId, wire::PageTotalsRecord::Holder> holders_;
  std::list<std::pair<uint64_t, wire::DatasetPage>> cache_;  ///< The most recently used page comes first.
  std::map<uint64_t, std::vector<LoadCallback>> load_callbacks_;
  std::map<uint64_t, Status> errors_;  ///< Of the pages whose latest read has failed.
};

const wire::PagedDataset* find_paged_dataset(const wire::DatasetPage& page, std::string_view name);
wire::PartsRecord parse_parts(const wire::PagedDataset& dataset);
/// Includes the index block.
std::vector<proto::BlockRef*> list_blocks(wire::PartsRecord& parts);

}  // namespace lockstep::storage
