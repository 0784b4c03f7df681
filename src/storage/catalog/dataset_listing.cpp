#include "storage/catalog/dataset_listing.h"

#include <cmath>

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// Bounds the time for which one request occupies the leader.
constexpr size_t kMaximumVisitedNameCount = 100'000;

/// A resident or a paged-out dataset.
struct Match {
  const wire::DatasetRecord* record = nullptr;
  const DatasetEntry* resident = nullptr;
  const wire::PagedDataset* paged = nullptr;
};

/// With a count, it selects the datasets of the highest *rank*: their creation time, or its negation.
class Listing {
 public:
  Listing(const DatasetTable& datasets, PageStore& pages, const Principal& principal,
          const wire::CatalogRequest& request)
      : datasets_(datasets),
        pages_(pages),
        principal_(principal),
        prefix_(request.dataset_name()),
        query_(request.listing_page()),
        first_name_(std::max(prefix_, query_.first_name())),
        count_(query_.sums_sizes()         ? 0
               : query_.newest_count() > 0 ? query_.newest_count()
                                           : query_.oldest_count()),
        page_out_count_(query_.page_out_count() <= pages.get_page_out_count() ? query_.page_out_count() : 0) {
  }

  ListingResult make_result() {
    ListingResult result;
    std::string& end_name = *result.response.mutable_next_name();
    const double minimum_rank = compute_minimum_rank();
    const wire::DatasetPage* page = nullptr;
    uint64_t total_size_bytes = 0;
    for (auto entry = pages_.find_first_page(first_name_); has_prefix(entry); ++entry) {
      const wire::PageInfo& info = entry->second;
      if (!may_match(info) || get_ranks(info).second < minimum_rank) continue;
      if (query_.sums_sizes() && matches_all(info) && info.first_name() >= first_name_) {
        total_size_bytes += info.size_bytes();
      } else if (page != nullptr) {
        end_name = info.first_name();
        break;
      } else if (page = pages_.find_cached_page(info); page == nullptr) {
        return {.missing_page = &info};
      }
    }
    std::vector<Match> matches = list_resident_matches(end_name);
    if (page != nullptr) add_paged_matches(*page, end_name, matches);
    if (count_ > 0)
      keep_greatest(matches, count_,
                    [this](const Match& match) { return get_rank(match.record->creation_time()); });
    for (const Match& match : matches) {
      total_size_bytes += match.resident != nullptr ? match.resident->size_bytes : match.paged->size_bytes();
      if (query_.sums_sizes()) continue;
      *result.response.add_datasets() = match.resident != nullptr
                                            ? datasets_.summarize_dataset(*match.resident)
                                            : datasets_.summarize_dataset(*match.paged);
    }
    if (query_.sums_sizes()) result.response.set_total_size_bytes(total_size_bytes);
    return result;
  }

 private:
  double get_rank(double creation_time) const {
    return query_.newest_count() > 0 ? creation_time : -creation_time;
  }

  /// Returns the lowest and the highest.
  std::pair<double, double> get_ranks(const wire::PageInfo& info) const {
    return std::minmax({get_rank(info.oldest_creation_time()), get_rank(info.newest_creation_time())});
  }

  bool has_prefix(PageStore::Directory::const_iterator page) const {
    return page != pages_.get_directory().end() &&
           (page->first < prefix_ || page->first.starts_with(prefix_));
  }

  bool is_readable(const wire::DatasetRecord& record) const {
    return principal_.has_access_to(record.user()) || get_dataset_access(record).permits_reading(principal_);
  }

  bool is_match(const wire::DatasetRecord& record) const {
    return record.creation_time() >= query_.minimum_creation_time() && is_readable(record);
  }

  bool may_match(const wire::PageInfo& info) const {
    return info.newest_creation_time() >= query_.minimum_creation_time() &&
           info.last_page_out_number() > page_out_count_ &&
           (info.accesses().empty() ||
            std::ranges::any_of(info.accesses(), std::bind_front(&Listing::is_readable, this)));
  }

  bool matches_all(const wire::PageInfo& info) const {
    return info.first_name().starts_with(prefix_) && info.last_name().starts_with(prefix_) &&
           info.oldest_creation_time() >= query_.minimum_creation_time() && page_out_count_ == 0 &&
           (info.accesses().empty()
                ? principal_.is_administrator
                : std::ranges::all_of(info.accesses(), std::bind_front(&Listing::is_readable, this)));
  }

  /// Returns a rank that at least `count_` matches of the whole listing reach.
  double compute_minimum_rank() const {
    if (count_ == 0 || pages_.get_directory().empty()) return -HUGE_VAL;
    std::vector<std::pair<double, uint32_t>> counts_by_rank;
    const auto& entries = datasets_.get_entries();
    size_t visited_count = 0;
    for (auto entry = entries.lower_bound(prefix_);
         entry != entries.end() && entry->first.starts_with(prefix_) &&
         visited_count < kMaximumVisitedNameCount;
         ++entry, ++visited_count) {
      const wire::DatasetRecord& record = entry->second.record;
      if (is_match(record)) counts_by_rank.emplace_back(get_rank(record.creation_time()), 1);
    }
    for (auto entry = pages_.find_first_page(prefix_); has_prefix(entry); ++entry) {
      if (matches_all(entry->second))
        counts_by_rank.emplace_back(get_ranks(entry->second).first, entry->second.dataset_count());
    }
    std::ranges::sort(counts_by_rank, std::greater());
    uint64_t total_count = 0;
    for (const auto& [rank, count] : counts_by_rank) {
      if ((total_count += count) >= count_) return rank;
    }
    return -HUGE_VAL;
  }

  /// An empty `end_name` is no bound. A full response lowers it.
  std::vector<Match> list_resident_matches(std::string& end_name) const {
    std::vector<Match> matches;
    const auto& entries = datasets_.get_entries();
    size_t size_bytes = 0;
    size_t visited_count = 0;
    for (auto entry = entries.lower_bound(first_name_);
         entry != entries.end() && is_in_range(entry->first, end_name); ++entry, ++visited_count) {
      if (!query_.sums_sizes() &&
          (size_bytes >= kListingPageSizeBytes || visited_count == kMaximumVisitedNameCount)) {
        end_name = entry->first;
        break;
      }
      if (!is_match(entry->second.record)) continue;
      matches.push_back({.record = &entry->second.record, .resident = &entry->second});
      if (count_ == 0) size_bytes += entry->second.record.ByteSizeLong();
    }
    return matches;
  }

  void add_paged_matches(const wire::DatasetPage& page, const std::string& end_name,
                         std::vector<Match>& matches) const {
    const auto resident_count = std::ssize(matches);
    for (const wire::PagedDataset& dataset : page.datasets()) {
      if (is_in_range(dataset.record().name(), end_name) && is_match(dataset.record()) &&
          dataset.page_out_number() > page_out_count_)
        matches.push_back({.record = &dataset.record(), .paged = &dataset});
    }
    std::ranges::inplace_merge(matches, matches.begin() + resident_count, {},
                               [](const Match& match) -> const std::string& { return match.record->name(); });
  }

  bool is_in_range(const std::string& name, const std::string& end_name) const {
    return name >= first_name_ && name.starts_with(prefix_) && (end_name.empty() || name < end_name);
  }

  const DatasetTable& datasets_;
  PageStore& pages_;
  const Principal& principal_;
  const std::string& prefix_;
  const wire::ListingPage& query_;
  const std::string first_name_;
  const uint32_t count_;
  const uint64_t page_out_count_;  ///< A restore of the metadata can make that of the query invalid.
};

}  // namespace

ListingResult list_datasets(const DatasetTable& datasets, PageStore& pages, const Principal& principal,
                            const wire::CatalogRequest& request) {
  return Listing(datasets, pages, principal, request).make_result();
}

}  // namespace lockstep::storage
