// Answers the requests that wait for a dataset to change.
#pragma once

#include <deque>
#include <list>

#include "storage/catalog/open_stream.h"

namespace lockstep::storage {

class DatasetWatches {
 public:
  DatasetWatches(CatalogContext& context, DatasetTable& datasets, PageStore& pages)
      : context_(context), datasets_(datasets), pages_(pages) {}

  void add_watch(const Principal& principal, const wire::CatalogRequest& request, Responder respond);
  /// Takes the table's latest changes, and answers the watches that they concern or whose time has expired.
  void answer_due_watches();

 private:
  struct Watch {
    Principal principal;
    std::string name_prefix;
    uint64_t change_count = 0;  ///< The earlier changes are known to the client, or do not concern it.
    Duration deadline{};
    Responder respond;
  };

  /// Returns false if the watch keeps waiting.
  bool answer_watch(Watch& watch);
  /// Returns false if the dataset may be in a page that is not cached.
  bool add_current_state(const Principal& principal, std::string_view name, wire::CatalogResponse& response);

  CatalogContext& context_;
  DatasetTable& datasets_;
  PageStore& pages_;
  std::deque<DatasetChange> recent_changes_;
  uint64_t dropped_change_count_ = 1;  ///< Nonzero, so that a cursor of 0 is always too old.
  std::list<Watch> watches_;
};

}  // namespace lockstep::storage
