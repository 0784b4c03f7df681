// Arrays and synchronization that the ranks of one node share.
#pragma once

#include <atomic>
#include <functional>

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

/// Lays out several arrays in one node buffer, so that they need one collective allocation.
class NodeArrayAllocator {
 public:
  /// `allocate_arrays` will point `array` to `element_count` zeroed elements.
  template <typename T>
  void add_array(std::span<T>& array, size_t element_count) {
    binders_.push_back([&array, element_count, offset = size_bytes_](std::byte* base) {
      array = {reinterpret_cast<T*>(base + offset), element_count};
    });
    size_bytes_ += (element_count * sizeof(T) + kAlignment - 1) / kAlignment * kAlignment;
  }

  template <typename T>
  void add_value(T*& value) {
    binders_.push_back(
        [&value, offset = size_bytes_](std::byte* base) { value = reinterpret_cast<T*>(base + offset); });
    size_bytes_ += (sizeof(T) + kAlignment - 1) / kAlignment * kAlignment;
  }

  /// Collective over the node. The arrays are valid while the returned buffer exists.
  Result<SharedBuffer> allocate_arrays(Communicator& communicator) const;
  /// Like allocate_arrays, for this rank alone.
  Result<SharedBuffer> allocate_rank_arrays(Communicator& communicator) const;

 private:
  Result<SharedBuffer> bind_arrays(Result<SharedBuffer> buffer) const;

  static constexpr size_t kAlignment = 64;

  std::vector<std::function<void(std::byte*)>> binders_;
  size_t size_bytes_ = 0;
};

/// Collective over the node. Returns the offset of each local rank's `size` items, followed by their total.
Result<std::vector<size_t>> compute_node_offsets(Communicator& communicator, size_t size);

/// Returns the bytes that this machine can allocate without swapping.
Result<uint64_t> read_available_memory_size();

struct IndexRange {
  size_t begin = 0;
  size_t end = 0;

  size_t size() const { return end - begin; }
};

/// Returns part `part_index` of a division of `item_count` items into `part_count` equal parts.
inline IndexRange get_equal_part(size_t item_count, size_t part_index, size_t part_count) {
  return {item_count * part_index / part_count, item_count * (part_index + 1) / part_count};
}

}  // namespace lockstep::ptycho
