// The planning of a region allreduce: which node sums each tile, and which tiles each pair of nodes
// exchanges.
#pragma once

#include <map>

#include "collectives/context.h"
#include "collectives/region/region_tiles.h"

namespace lockstep::collectives {

/// A tile that this node contributes to or needs.
struct NodeTile {
  /// Whether the only contribution is where the sum is needed.
  bool is_in_place() const {
    return contributed.size() == 1 && needed.size() == 1 && contributed[0].offset == needed[0].offset &&
           contributed[0].row_stride_bytes == needed[0].row_stride_bytes;
  }

  TileShape shape;
  ReductionKernel kernel;
  std::span<const TileUse> contributed;
  std::span<const TileUse> needed;
  bool is_shared = false;  ///< For a tile that this node owns: whether it exchanges it with other nodes.
};

/// For each peer node, the tiles of one message in order.
using TileRoutes = std::map<uint32_t, std::vector<const NodeTile*>>;

/// Only the node's first rank, the driver, fills the fields after `regions`.
struct RegionPlan {
  RankRegions regions;  ///< On the driver, `uses` are those of the whole node.
  std::vector<NodeTile> tiles;
  std::vector<const NodeTile*> owned_tiles;
  TileRoutes outgoing_terms;
  TileRoutes incoming_terms;
  TileRoutes outgoing_sums;
  TileRoutes incoming_sums;
};

/// A collective like those of execute_collective. Completes `plan` from every rank's `plan.regions`.
Task build_region_plan(Context& context, const Operation& operation, RegionPlan& plan);

}  // namespace lockstep::collectives
