// Lets the leader list the standby coordinators.
#pragma once

#include <map>

#include "metadata/metadata_store.h"
#include "net/event_loop.h"
#include "proto/client.pb.h"

namespace lockstep::coordinator {

/// Each coordinator rewrites its own key periodically, and lists those whose keys keep changing.
class CoordinatorDirectory {
 public:
  CoordinatorDirectory(EventLoop& loop, MetadataStore& store, proto::CoordinatorInfo own_info);

  void set_reachable_worker_count(uint32_t count) { own_info_.set_reachable_worker_count(count); }
  /// Adds this coordinator as the leader, and the live others.
  void describe_coordinators(proto::ClusterInfo& info) const;
  /// Returns an empty string if the coordinator at `address` is this one, is unknown or has no dashboard.
  std::string find_dashboard_address(const std::string& address) const;

 private:
  struct Entry {
    proto::CoordinatorInfo info;
    Revision revision = 0;
    uint32_t unchanged_read_count = 0;
  };

  void refresh_entries();
  void update_entry(const MetadataEntry& stored_entry);

  MetadataStore& store_;
  proto::CoordinatorInfo own_info_;
  std::map<std::string, Entry> entries_;  ///< By address.
  Timer refresh_timer_;
};

}  // namespace lockstep::coordinator
