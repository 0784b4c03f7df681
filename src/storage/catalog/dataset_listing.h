// Lists the resident and the paged-out datasets, with at most one page for each response.
#pragma once

#include "storage/catalog/dataset_table.h"

namespace lockstep::storage {

/// A response with summaries of datasets ends after this size.
inline constexpr size_t kListingPageSizeBytes = size_t{1} << 20;

struct ListingResult {
  wire::CatalogResponse response;
  const wire::PageInfo* missing_page = nullptr;  ///< If set, the caller loads it and repeats the call.
};

/// Lists only the datasets that `principal` may read. Reads no page that the directory shows to be
/// irrelevant.
ListingResult list_datasets(const DatasetTable& datasets, PageStore& pages, const Principal& principal,
                            const wire::CatalogRequest& request);

}  // namespace lockstep::storage
