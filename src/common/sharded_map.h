// A hash map whose growth never pauses its thread for long.
#pragma once

#include <array>
#include <cmath>
#include <cstddef>
#include <unordered_map>

namespace lockstep {

/// An insertion rehashes at most one of `kShardCount` tables. Values keep their addresses.
template <typename Key, typename Value, size_t kShardCount = 256>
class ShardedMap {
 public:
  /// The tables fill at the same rate, so with equal load factors they would all grow at the same time.
  ShardedMap() {
    for (size_t index = 0; index < kShardCount; ++index)
      shards_[index].max_load_factor(0.7F * std::exp2(static_cast<float>(index) / kShardCount));
  }

  /// Returns nullptr for an unknown key.
  Value* find_value(const Key& key) { return find_in_shard(get_shard(key), key); }
  const Value* find_value(const Key& key) const { return find_in_shard(get_shard(key), key); }

  bool contains(const Key& key) const { return get_shard(key).contains(key); }
  Value& at(const Key& key) { return get_shard(key).at(key); }
  const Value& at(const Key& key) const { return get_shard(key).at(key); }
  Value& operator[](const Key& key) { return get_shard(key)[key]; }
  auto extract(const Key& key) { return get_shard(key).extract(key); }
  size_t erase(const Key& key) { return get_shard(key).erase(key); }

 private:
  using Shard = std::unordered_map<Key, Value>;

  static auto* find_in_shard(auto& shard, const Key& key) {
    const auto entry = shard.find(key);
    return entry == shard.end() ? nullptr : &entry->second;
  }

  Shard& get_shard(const Key& key) { return shards_[std::hash<Key>()(key) % kShardCount]; }
  const Shard& get_shard(const Key& key) const { return shards_[std::hash<Key>()(key) % kShardCount]; }

  std::array<Shard, kShardCount> shards_;
};

}  // namespace lockstep
