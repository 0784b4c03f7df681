#pragma once

#include <unordered_map>

#include "lockstep/status.h"
#include "proto/gang.pb.h"
#include "proto/runtime.pb.h"
#include "worker/core/gang_topology.h"
#include "worker/core/tree_gather.h"

namespace lockstep {

/// Bounds the keys and values that the fences of one attempt publish.
inline constexpr size_t kMaximumKeyValueStoreSizeBytes = size_t{64} << 20;

using KeyValues = google::protobuf::RepeatedPtrField<proto::KeyValue>;

/// One node's part of put, fence and get: it gathers the entries of its subtree, and keeps a copy of all
/// published entries. If a key is put twice, the later fence wins, and within a fence the higher rank.
class KeyValueExchange {
 public:
  explicit KeyValueExchange(const GangTopology& topology);

  /// Fails if the rank is already in a fence.
  Status add_rank_entries(uint32_t local_rank, const KeyValues& entries);
  /// Ignores a duplicate.
  void add_child_entries(size_t child_index, proto::FenceEntries entries);
  bool is_subtree_complete() const { return gather_.is_round_complete(); }
  /// Requires is_subtree_complete(). Fails if the store would exceed kMaximumKeyValueStoreSizeBytes.
  Result<proto::FenceEntries> pop_subtree_entries();

  /// Completes the next fence with the entries of all ranks.
  void publish_entries(proto::FenceEntries entries);
  /// The value stays valid for the lifetime of this object.
  std::optional<std::string_view> find_value(std::string_view key);

  uint64_t get_entered_count(uint32_t local_rank) const { return gather_.get_added_count(local_rank); }
  uint64_t get_completed_count() const { return completed_count_; }

 private:
  uint32_t local_rank_count_;
  TreeGather<std::string> gather_;  ///< The local ranks, then the children.
  uint64_t completed_count_ = 0;
  size_t published_size_bytes_ = 0;
  std::vector<std::unique_ptr<const std::string>> published_records_;
  size_t indexed_fence_count_ = 0;
  std::unordered_map<std::string_view, std::string_view> index_;
};

}  // namespace lockstep
