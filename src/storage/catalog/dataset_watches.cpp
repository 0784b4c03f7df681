#include "storage/catalog/dataset_watches.h"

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
    const DatasetEntry* dataset = datasets_.find_entry(*name);
    if (dataset != nullptr && get_dataset_access(dataset->record).permits_reading(watch.principal)) {
      size_bytes += (*response.add_datasets() = datasets_.summarize_dataset(*dataset)).ByteSizeLong();
    } else {
      response.add_deleted_names(std::string(*name));
    }
    needs_listing = size_bytes > kListingPageSizeBytes;
  }
  if (needs_listing) response.Clear();
  response.set_needs_listing(needs_listing);
  response.mutable_next_cursor()->set_epoch(get_term_id(context_));
  response.mutable_next_cursor()->set_change_count(change_count);
  watch.respond(std::move(response));
  return true;
}

}  // namespace lockstep::storage
