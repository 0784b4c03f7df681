// Sums for gangs whose work moves between nodes. See docs/shared-work.md.
#pragma once

#include <optional>

#include "lockstep/collectives.h"
#include "lockstep/node_transport.h"

namespace lockstep {

/// What a node does in one sum.
enum class NodeRole : uint8_t {
  kRelay,     ///< Adds terms, sums the terms of other nodes, and forwards results.
  kLeaf,      ///< Adds terms. It works for other nodes only where there is no relay.
  kFollower,  ///< Only receives the result. No node waits for it.
  kDetached,  ///< Is sent no result. It keeps this role in all sums that are started later.
};

constexpr bool adds_terms(NodeRole role) { return role == NodeRole::kRelay || role == NodeRole::kLeaf; }

/// A two-dimensional array of 32-bit integers, of which each node holds a rectangle. Equal on all nodes.
struct SharedRegion {
  int64_t row_count = 0;
  int64_t column_count = 0;
  int64_t tile_size = 32;  ///< The side of a square tile, in elements.
  /// For each node, or for none if there are only dense sums. An area is empty, or each of its sides is on
  /// the tile grid or on or beyond the array's edge.
  std::vector<Rectangle> node_areas;
  /// For each tile in row-major order, the number of work items that touch it. A tile without items is never
  /// sent, read or written.
  std::vector<int32_t> tile_item_counts;
  /// How many nodes there are for each one that sums tiles. More give fewer messages, and more bytes on the
  /// links of the owners. 0 selects it.
  uint32_t nodes_per_owner = 0;
};

/// Sums integers over the nodes of a gang. Any node may add the terms of any work item in its area, so the
/// exchange needs no assignment of items: a tile is complete when the terms of all its items have arrived.
///
/// One rank of each node uses it, on any memory. All nodes create their exchanges in the same order, and
/// start the same sums with the same roles, in any order. Sums advance only in poll, wait_for_event and
/// finish. Not thread-safe. It must not outlive its Communicator.
///
/// An invalid argument, a disagreement between nodes or an item that is added twice gives kInvalidArgument.
/// The methods without a result leave their error to the next poll, wait_for_event or finish. After an error,
/// no sum completes.
class SumExchange {
 public:
  /// Chosen by the caller, equal on all nodes, and used once in an exchange.
  using SumId = uint64_t;

  /// Waits for no other node.
  static Result<SumExchange> create(Communicator& communicator, const SharedRegion& region,
                                    Granularity granularity = Granularity::kNode);

  SumExchange(SumExchange&&) noexcept;
  SumExchange& operator=(SumExchange&&) noexcept;
  ~SumExchange();

  /// Overwrites the tiles of this node's area in `sums` with the sums of all terms. `sums` contains the area,
  /// and stays valid and untouched until is_complete.
  void start_region_sum(SumId id, std::span<const NodeRole> roles, const ArrayPatch& sums);
  /// Adds the terms of some items to a region sum in which this node is a relay or a leaf. An item counts
  /// once on each tile that its rectangle in `item_areas` touches, and these tiles are in this node's area
  /// and in `terms`. They are zero when the call returns. `terms` does not overlap the memory of a result,
  /// unless all calls for a sum pass its `sums`, which start as zeros. That is safe because a tile's result
  /// follows its last item: write only the tiles of items that have not been added.
  ///
  /// It may be called any number of times for a sum. It sends a message to each owner of the touched tiles.
  void add_region_terms(SumId id, const ArrayPatch& terms, std::span<const Rectangle> item_areas);

  /// Replaces `values` with the sum of the `values` of all relays and leaves. They have the same size on all
  /// nodes, and stay valid and untouched until is_complete.
  void start_dense_sum(SumId id, std::span<const NodeRole> roles, std::span<int32_t> values);

  /// Returns whether this node has the result of a started sum, and has nothing more to do for it. Messages
  /// that are still queued leave in the background.
  bool is_complete(SumId id) const;
  /// Becomes true when this node starts a sum as kDetached, or earlier if another node has. From then on, the
  /// sums in which it is not a relay or a leaf are complete, with unspecified results.
  bool is_detached() const;

  /// Returns the runs of tiles that this node stores in a checkpoint or a result. Over all nodes they have
  /// each tile with items once. A relay stores it if one holds it, and otherwise a leaf, a follower or a
  /// detached node. Requires a role for each node.
  std::vector<Rectangle> list_stored_areas(std::span<const NodeRole> roles) const;
  /// Returns the median over this node's peers of their longest round trips since the previous call, or zero
  /// without any. A round trip has the time in queues and until the receiver's next poll, so it shows a slow
  /// link.
  Duration take_link_delay();

  /// Queues a copy of `bytes` for any other node. It leaves in the next call that sends or polls, in one
  /// write with that call's terms for the node. Messages between two nodes keep their order.
  void post_message(uint32_t node_index, ByteSpan bytes);
  /// Removes the oldest message that poll or wait_for_event has received.
  std::optional<NodeMessage> take_message();

  /// Processes what has arrived, and never blocks. It costs one system call if nothing has.
  Status poll();
  /// Like poll, but blocks until a sum completes, a message arrives or this node is detached. It does not
  /// block while take_message has a message. The stage's collective timeout applies.
  Status wait_for_event();
  /// Like poll, but blocks until is_complete(id). Messages remain for take_message.
  Status wait_for_sum(SumId id);
  /// Completes all started sums and sends all queued messages. A node calls it before it waits for other
  /// nodes in any other way, unless all its sums are complete, and before it ends. It may start more sums
  /// afterwards.
  Status finish();

 private:
  class Implementation;

  explicit SumExchange(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lockstep
