// Shared work for programs whose rounds each need the sums of the previous one. See docs/shared-work.md.
#pragma once

#include "lockstep/work_queue.h"

namespace lockstep {

/// Equal on all nodes.
struct SharedItems {
  int64_t row_count = 0;  ///< Of the array of region sums, like `column_count`.
  int64_t column_count = 0;
  int64_t tile_size = 32;
  std::vector<WorkGroup> groups;
  /// For each item ID, the elements to which the item adds terms. It has at least one inside the array.
  std::vector<Rectangle> item_areas;
  size_t dense_count = 0;  ///< The number of values that are summed over all items.
};

/// Runs a WorkQueue and a SumExchange. In each round, the caller takes items until there is none, and adds
/// the terms of each. Every item of the gang then is in the sums exactly once. Not thread-safe. It must not
/// outlive its Communicator.
class WorkLoop {
 public:
  /// All nodes call it, in the same order as SumExchange::create.
  static Result<WorkLoop> create(Communicator& communicator, const SharedItems& items,
                                 Granularity granularity);

  /// The ascending IDs of the items that this node holds.
  std::span<const uint32_t> get_held_items() const { return item_ids_; }
  /// The smallest rectangle of whole tiles around the held items, inside the array.
  const Rectangle& get_area() const { return area_; }
  std::span<const NodeRole> get_roles() const { return queue_.get_roles(); }

  // The region's arrays have the elements of get_area in row-major order. The caller only adds to the terms,
  // and the sums are valid from the end of a round until the next take_item.
  std::span<int32_t> get_region_terms() { return region_terms_; }
  std::span<int32_t> get_region_sums() { return region_sums_; }
  std::span<int32_t> get_dense_terms() { return dense_terms_; }
  std::span<int32_t> get_dense_sums() { return std::span(dense_sums_).first(dense_terms_.size()); }

  /// Returns the index in get_held_items of the next item to compute, or nothing at the end of the round. The
  /// call after that starts the next round. A node without work gets items that only measure its speed, so an
  /// item must have no effect but its terms.
  Result<std::optional<uint32_t>> take_item();

 private:
  WorkLoop(SumExchange exchange, WorkQueue queue)
      : exchange_(std::move(exchange)), queue_(std::move(queue)) {}

  SumExchange::SumId get_region_sum_id() const { return 2 * round_; }
  ArrayPatch get_patch(std::vector<int32_t>& values) const;
  void start_round();
  void record_item();
  std::optional<uint32_t> take_queued_item();
  void discard_trial_terms();
  Status finish_round();
  Status exchange_messages(bool waits);

  SumExchange exchange_;
  WorkQueue queue_;
  std::vector<uint32_t> item_ids_;
  std::vector<Rectangle> item_areas_;  ///< Of the held items.
  Rectangle area_;
  std::vector<int32_t> region_terms_;
  std::vector<int32_t> region_sums_;
  std::vector<int32_t> dense_terms_;
  std::vector<int32_t> dense_sums_;  ///< A SpeedReport for each node follows the caller's values.

  uint64_t round_ = 0;
  std::optional<TimePoint> item_start_time_;  ///< Set during a round.
  std::vector<uint32_t> queued_items_;
  std::vector<Rectangle> unsent_areas_;
  WorkProgress progress_;
  size_t remaining_trial_count_ = 0;
  bool has_trial_terms_ = false;
};

}  // namespace lockstep
