#pragma once

#include "collectives/region/region_plan.h"

namespace lockstep::collectives {

/// Executes a plan on the node's driver, in two hops: terms go to each tile's owner, and sums come back.
class RegionAllreduce {
 public:
  explicit RegionAllreduce(RankRegions regions) : plan_{std::move(regions)} {}

  RegionPlan& plan() { return plan_; }

  /// Executions of one plan run one at a time, in call order.
  Task execute_plan(Context& context, const OperationRecord& record);

 private:
  struct Message {
    uint32_t peer_rank;
    std::span<const NodeTile* const> tiles;
    size_t capacity_bytes;
    std::unique_ptr<std::byte[]> payload;  ///< Not initialized, so that only the used pages are committed.
    size_t size_bytes = 0;
    Task transfer;
  };

  static std::vector<Message> make_messages(const Topology& topology, const TileRoutes& routes);
  void allocate_buffers(const Topology& topology);
  void send_terms(Context& context, const OperationRecord& record);
  /// Writes the sum of each owned tile to its needed patches and to `encoded_sums_`.
  Status sum_owned_tiles(const NodeMemory& memory);
  std::vector<Task> send_sums(Context& context, const OperationRecord& record);
  Status store_sums(const NodeMemory& memory, const Message& message);

  RegionPlan plan_;
  std::vector<std::byte> tile_values_;  ///< One tile, row after row.
  std::unique_ptr<std::byte[]> sum_buffer_;
  std::vector<ByteSpan> encoded_sums_;  ///< In `sum_buffer_`, for each of `plan_.tiles` that is sent.
  std::vector<Message> outgoing_terms_;
  std::vector<Message> incoming_terms_;
  std::vector<Message> incoming_sums_;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
};

}  // namespace lockstep::collectives
