#pragma once

#include "collectives/region/tile_codec.h"
#include "collectives/region/tile_progress.h"

namespace lockstep::collectives {

/// Executes a plan on the node's driver, in two hops: terms go to each tile's owner, and sums come back.
/// It holds the message buffers of one execution at a time.
class RegionExchange {
 public:
  /// The arguments outlive this object.
  RegionExchange(Context& context, const RegionPlan& plan);

  /// Sums the patches, whose addresses are increased by `offset_bytes`. Without `progress`, all tiles are
  /// finished.
  Task exchange_tiles(const OperationRecord& record, size_t offset_bytes, uint32_t active_rank_count,
                      const TileProgress* progress);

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
  Task wait_for_tiles(std::span<const NodeTile* const> tiles) const {
    return progress_ ? progress_->wait_for_tiles(tiles) : Task();
  }
  Task send_terms(const OperationRecord& record, const Message& message);
  /// Writes the sum of each of `shared_tiles_` to its needed patches and to `encoded_sums_`.
  Status sum_shared_tiles();
  std::vector<Task> send_sums(const OperationRecord& record);
  Status store_sums(const Message& message);

  Context& context_;
  const RegionPlan& plan_;
  TileCodec codec_;
  const TileProgress* progress_ = nullptr;
  std::vector<const NodeTile*> shared_tiles_;  ///< The owned tiles that other nodes also use.
  std::vector<const NodeTile*> local_tiles_;   ///< The other owned tiles, unless their sums are in place.
  std::unique_ptr<std::byte[]> sum_buffer_;
  std::vector<ByteSpan> encoded_sums_;  ///< In `sum_buffer_`, for each of `plan_.tiles` that is sent.
  std::vector<Message> outgoing_terms_;
  std::vector<Message> incoming_terms_;
  std::vector<Message> incoming_sums_;
};

}  // namespace lockstep::collectives
