#include "storage/catalog/dataset_watches.h"

#include "storage/catalog/dataset_listing.h"
#include "storage/format/containers.h"
#include "storage/format/fingerprint.h"
#include "storage/format/stream_limits.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumRecentChangeCount = 65'536;
constexpr size_t kMaximumWatchCount = 10'000;

/// The epoch alone can repeat after a restore of the metadata store.
uint64_t get_term_id(const CatalogContext& context) {
  return combine_fingerprints(context.log.get_epoch(), context.options.seed);
}

}  // namespace

void DatasetWatches::add_watch(const Principal& principal, const wire::CatalogRequest& request,
                               Responder respond) {
  if (watches_.size() >= kMaximumWatchCount) {
    return respond(make_error(ErrorCode::kResourceExhausted, "{} requests already wait for dataset changes",
                              kMaximumWatchCount));
  }
  const wire::WatchDatasets& options = request.watch_datasets();
  const Duration timeout = std::chrono::milliseconds(options.timeout_milliseconds());
  const bool is_current_epoch = options.cursor().epoch() == get_term_id(context_);
  watches_.push_back({.principal = principal,
                      .name_prefix = request.dataset_name(),
                      .change_count = is_current_epoch ? options.cursor().change_count() : 0,
                      .deadline = context_.uptime + std::min(timeout, kMaximumWatchDuration),
                      .respond = std::move(respond)});
}

void DatasetWatches::answer_due_watches() {
  std::ranges::move(datasets_.take_changes(), std::back_inserter(recent_changes_));
  watches_.remove_if([this](Watch& watch) { return answer_watch(watch); });
  for (; recent_changes_.size() > kMaximumRecentChangeCount; ++dropped_change_count_)
    recent_changes_.pop_front();
}

bool DatasetWatches::answer_watch(Watch& watch) {
  const uint64_t change_count = dropped_change_count_ + recent_changes_.size();
  bool needs_listing = watch.change_count < dropped_change_count_;
  std::set<std::string_view> names;
  for (; !needs_listing && watch.change_count < change_count; ++watch.change_count) {
    const DatasetChange& change = recent_changes_[watch.change_count - dropped_change_count_];
    if (change.name.starts_with(watch.name_prefix) && change.access.permits_reading(watch.principal))
      names.insert(change.name);
  }
  if (!needs_listing && names.empty() && context_.uptime < watch.deadline) return false;

  wire::CatalogResponse response;
  size_t size_bytes = 0;
  for (auto name = names.begin(); name != names.end() && !needs_listing; ++name) {
    const int previous_count = response.datasets_size();
    needs_listing = !add_current_state(watch.principal, *name, response);
    if (response.datasets_size() > previous_count) size_bytes += response.datasets().rbegin()->ByteSizeLong();
    needs_listing |= size_bytes > kListingPageSizeBytes;
  }
  if (needs_listing) response.Clear();
  response.set_needs_listing(needs_listing);
  response.mutable_next_cursor()->set_epoch(get_term_id(context_));
  response.mutable_next_cursor()->set_change_count(change_count);
  response.mutable_next_cursor()->set_page_out_count(pages_.get_page_out_count());
  watch.respond(std::move(response));
  return true;
}

bool DatasetWatches::add_current_state(const Principal& principal, std::string_view name,
                                       wire::CatalogResponse& response) {
  std::optional<wire::DatasetSummary> summary;
  if (const DatasetEntry* dataset = datasets_.find_entry(name)) {
    summary = datasets_.summarize_dataset(*dataset);
  } else if (const wire::PageInfo* info = pages_.find_covering_page(name)) {
    const wire::DatasetPage* page = pages_.find_cached_page(*info);
    if (page == nullptr) return false;
    if (const wire::PagedDataset* paged = find_paged_dataset(*page, name))
      summary = datasets_.summarize_dataset(*paged);
  }
  if (summary && DatasetAccess{summary->user(), to_vector(summary->readers())}.permits_reading(principal)) {
    *response.add_datasets() = *std::move(summary);
  } else {
    response.add_deleted_names(std::string(name));
  }
  return true;
}

}  // namespace lockstep::storage
