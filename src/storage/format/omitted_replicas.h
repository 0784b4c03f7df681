// The replicas of paged-out datasets, which a worker omits from its inventories (docs/formats/paging.md).
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "proto/storage_control.pb.h"
#include "storage/format/block_key.h"

namespace lockstep::storage {

/// Any earlier state of it is also correct, and so is the empty one. Performs no I/O.
class OmittedReplicas {
 public:
  using Reports = std::vector<wire::WorkerStorageReport>;
  using DescribeFunction = std::function<wire::Replica(BlockKey)>;

  /// Returns an empty set unless `content` is an intact result of take_file_content.
  static OmittedReplicas parse_file(std::string_view content);
  /// Returns nothing if the state is unchanged since the previous call.
  std::optional<std::string> take_file_content();

  bool contains(BlockKey key) const { return keys_.contains(key); }
  /// Returns the pages of an inventory. `identity` has the incarnation and the disk_id.
  Reports make_inventory(const std::vector<wire::Replica>& listed_replicas,
                         const wire::Inventory& identity) const;
  /// Returns the reports that answer `command`.
  Reports execute_command(const wire::OmissionCommand& command, const wire::Inventory& identity,
                          const DescribeFunction& describe_replica);
  /// Returns an omitted replica that was not durable when the catalog named it. The worker has to verify it,
  /// because the catalog orders that only for resident blocks.
  std::optional<BlockKey> take_unverified_key();
  /// Records whether the replica is complete and durable, if it is omitted, and adds the count to `report`.
  void set_durable(BlockKey key, bool is_durable, wire::WorkerStorageReport& report);
  void reset_durability(wire::WorkerStorageReport& report);

 private:
  uint64_t count_durable_replicas() const { return keys_.size() - nondurable_keys_.size(); }

  std::set<BlockKey> keys_;
  std::set<BlockKey> nondurable_keys_;  ///< A subset of `keys_`.
  std::set<BlockKey> unverified_keys_;
  wire::PagingPosition position_;
  bool has_changed_ = false;
};

}  // namespace lockstep::storage
