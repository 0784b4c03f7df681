#include "coordinator/server/coordinator_directory.h"

namespace lockstep::coordinator {
namespace {

constexpr char kDirectoryKeyPrefix[] = "coordinator_directory/";
constexpr Duration kRefreshInterval = std::chrono::milliseconds(400);
constexpr uint32_t kUnchangedReadLimit = 4;

}  // namespace

CoordinatorDirectory::CoordinatorDirectory(EventLoop& loop, MetadataStore& store,
                                           proto::CoordinatorInfo own_info)
    : store_(store), own_info_(std::move(own_info)), refresh_timer_(loop) {
  entries_[own_info_.address()].info = own_info_;
  refresh_entries();
}

void CoordinatorDirectory::describe_coordinators(proto::ClusterInfo& info) const {
  for (const auto& [address, entry] : entries_) {
    const bool is_leader = address == own_info_.address();
    if (!is_leader && entry.unchanged_read_count >= kUnchangedReadLimit) continue;
    proto::CoordinatorInfo& coordinator = *info.add_coordinators();
    coordinator = entry.info;
    coordinator.set_is_leader(is_leader);
  }
}

std::string CoordinatorDirectory::find_dashboard_address(const std::string& address) const {
  const auto entry = entries_.find(address);
  if (entry == entries_.end()) return "";
  // With the same loopback address on two machines, a redirection would lead back to this coordinator.
  const std::string& dashboard_address = entry->second.info.dashboard_address();
  return dashboard_address == own_info_.dashboard_address() ? "" : dashboard_address;
}

void CoordinatorDirectory::refresh_entries() {
  const auto on_read = [this](Result<MetadataSnapshot> snapshot) {
    refresh_timer_.start(kRefreshInterval, [this] { refresh_entries(); });
    if (!snapshot.ok()) return;
    for (const MetadataEntry& entry : snapshot->entries) update_entry(entry);
  };
  store_.execute_transaction(
      {.puts = {{kDirectoryKeyPrefix + own_info_.address(), own_info_.SerializeAsString()}}},
      [this, on_read](const TransactionResult&) { store_.read_prefix(kDirectoryKeyPrefix, on_read); });
}

void CoordinatorDirectory::update_entry(const MetadataEntry& stored_entry) {
  proto::CoordinatorInfo info;
  if (!info.ParseFromString(stored_entry.value) || info.address() == own_info_.address()) return;
  Entry& entry = entries_[info.address()];
  entry.unchanged_read_count = entry.revision == stored_entry.revision ? entry.unchanged_read_count + 1 : 0;
  entry.revision = stored_entry.revision;
  entry.info = std::move(info);
}

}  // namespace lockstep::coordinator
