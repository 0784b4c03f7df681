#include "collectives/region/region_plan.h"

#include <numeric>
#include <set>

namespace lockstep::collectives {
namespace {

/// Consecutive tiles that one node uses in the same way.
struct TileRun {
  uint32_t first_tile_index;
  uint32_t end_tile_index;
  uint32_t node;
  uint16_t is_contributed;
  uint16_t is_needed;
};

Task gather_node_uses(Context& context, const Operation& operation, std::vector<TileUse>& uses) {
  const Topology& topology = context.topology;
  context.local.begin_round();
  co_await context.local.announce_operation(operation, uses.size());
  Envelope envelope{&operation.record, topology.get_first_local_rank(), 0};
  if (topology.rank != envelope.peer_rank) {
    if (uses.empty()) co_return;
    const Task send = context.messenger.send_message(envelope, BufferList(std::as_bytes(std::span(uses))));
    co_await send;
    uses = std::vector<TileUse>();
    co_return;
  }
  for (uint32_t local_rank = 1; local_rank < topology.local_rank_count; ++local_rank) {
    const size_t count = context.local.get_announcement(local_rank).parameter;
    if (count == 0) continue;
    uses.resize(uses.size() + count);
    envelope.peer_rank = topology.get_first_local_rank() + local_rank;
    const Task receive =
        context.messenger.receive_message(envelope, BufferList(std::as_bytes(std::span(uses).last(count))));
    co_await receive;
  }
}

/// Sorts by tile, with the contributions first. A tile's terms keep the order of the ranks and their patches,
/// because their offsets depend on which rank has allocated first.
std::vector<TileUse> sort_distinct_uses(std::vector<TileUse> uses) {
  const auto get_key = [](const TileUse& use) { return std::pair(use.tile_index, use.is_needed); };
  std::ranges::stable_sort(uses, {}, get_key);
  std::vector<TileUse> distinct_uses;
  std::set<uint64_t> offsets;
  for (const TileUse& use : uses) {
    if (!distinct_uses.empty() && get_key(distinct_uses.back()) != get_key(use)) offsets.clear();
    if (offsets.insert(use.offset).second) distinct_uses.push_back(use);
  }
  return distinct_uses;
}

/// Fills `plan.tiles`, in order of tile index, and returns them as runs.
std::vector<TileRun> group_uses(RegionPlan& plan, uint32_t node) {
  std::vector<TileUse>& uses = plan.regions.uses;
  uses = sort_distinct_uses(std::move(uses));
  std::vector<TileRun> runs;
  for (auto begin = uses.begin(); begin != uses.end();) {
    const uint32_t index = begin->tile_index;
    const auto end =
        std::find_if(begin, uses.end(), [&](const TileUse& use) { return use.tile_index != index; });
    const auto middle = std::ranges::find(begin, end, 1U, &TileUse::is_needed);
    const TileShape shape = plan.regions.grid.get_shape(index);
    plan.tiles.push_back(
        {shape, find_reduction_kernel(shape.type, Reduction::kSum), {begin, middle}, {middle, end}});
    const TileRun run{index, index + 1, node, middle != begin, middle != end};
    if (!runs.empty() && runs.back().end_tile_index == index &&
        runs.back().is_contributed == run.is_contributed && runs.back().is_needed == run.is_needed) {
      ++runs.back().end_tile_index;
    } else {
      runs.push_back(run);
    }
    begin = end;
  }
  return runs;
}

/// Gives each node the blocks of all nodes. On one host the tree costs least, because it has the fewest
/// messages. Between hosts the allgather does, with half the hops and evenly loaded links.
Task distribute_blocks(Group group, Blocks blocks) {
  if (!group.topology->is_single_host) {
    co_await allgather_blocks(group, blocks);
    co_return;
  }
  co_await gather_over_tree(group, blocks, 0);
  co_await broadcast_over_tree(group, blocks.bytes, 0);
}

/// Replaces this node's `runs` by those of all nodes.
Task allgather_runs(Group group, std::vector<TileRun>& runs) {
  std::vector<size_t> size_offsets(group.size + 1);
  for (size_t node = 0; node <= group.size; ++node) size_offsets[node] = node * sizeof(size_t);
  std::vector<size_t> offsets(group.size + 1);
  offsets[group.index + 1] = runs.size() * sizeof(TileRun);
  const Blocks sizes{std::as_writable_bytes(std::span(offsets).subspan(1)), group.size, size_offsets};
  co_await distribute_blocks(group, sizes);
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<TileRun> all_runs(offsets.back() / sizeof(TileRun));
  const Blocks blocks{std::as_writable_bytes(std::span(all_runs)), group.size, offsets};
  copy_bytes(std::as_bytes(std::span(runs)), blocks.bytes.data() + offsets[group.index]);
  co_await distribute_blocks(group, blocks);
  runs = std::move(all_runs);
}

/// Every node assigns the same owners from the same runs, and records its own part.
class TileRouter {
 public:
  TileRouter(const Topology& topology, RegionPlan& plan)
      : topology_(topology), plan_(plan), contributors_(topology.node_count) {}

  void route_tiles(std::vector<TileRun>& runs) {
    for (const TileRun& run : runs) add_contribution(run);
    std::ranges::stable_sort(runs, {}, &TileRun::first_tile_index);
    auto next_run = runs.begin();
    for (uint32_t index = 0; next_run != runs.end() || !users_.empty();) {
      if (users_.empty()) index = next_run->first_tile_index;
      for (; next_run != runs.end() && next_run->first_tile_index == index; ++next_run)
        users_.push_back(*next_run);
      route_tile(index);
      ++index;
      std::erase_if(users_, [&](const TileRun& run) { return run.end_tile_index == index; });
    }
  }

 private:
  struct Contributor {
    uint64_t tile_count = 0;
    uint64_t row_sum = 0;  ///< Of the contributed tiles' locations, like `column_sum`.
    uint64_t column_sum = 0;
    uint64_t transfer_count = 0;     ///< For the tiles that it owns so far.
    uint64_t routed_tile_count = 0;  ///< Of its contributed tiles.
    uint32_t first_owned_tile_index = UINT32_MAX;

    int64_t get_squared_distance(TileLocation location) const {
      const auto rows = static_cast<int64_t>(row_sum / tile_count - location.row);
      const auto columns = static_cast<int64_t>(column_sum / tile_count - location.column);
      return rows * rows + columns * columns;
    }
  };

  void add_contribution(const TileRun& run) {
    Contributor& contributor = contributors_[run.node];
    for (uint32_t index = run.first_tile_index; run.is_contributed && index < run.end_tile_index; ++index) {
      const TileLocation location = plan_.regions.grid.locate_tile(index);
      ++contributor.tile_count;
      contributor.row_sum += location.row;
      contributor.column_sum += location.column;
    }
  }

  /// The owner is a contributor. On one host only the number of messages matters, so few nodes own large
  /// areas: the earliest owner is preferred, and then the node with the most remaining tiles. Between hosts
  /// the busiest link matters too. There it is the one with the nearest centroid, so that a node has few
  /// peers, unless its transfers exceed its contributed tiles by a quarter. See
  /// journal/decisions/region-owners.md.
  std::optional<uint32_t> select_owner(uint32_t tile_index) const {
    const TileLocation location = plan_.regions.grid.locate_tile(tile_index);
    const auto get_cost = [&](uint32_t node) -> std::tuple<uint64_t, int64_t, uint32_t> {
      const Contributor& contributor = contributors_[node];
      if (topology_.is_single_host) {
        const auto remaining_count =
            static_cast<int64_t>(contributor.tile_count - contributor.routed_tile_count);
        return {contributor.first_owned_tile_index, -remaining_count, node};
      }
      const bool is_overloaded = 4 * contributor.transfer_count > 5 * contributor.tile_count;
      return {is_overloaded ? contributor.transfer_count : 0, contributor.get_squared_distance(location),
              node};
    };
    std::optional<uint32_t> owner;
    for (const TileRun& user : users_) {
      if (user.is_contributed && (!owner || get_cost(user.node) < get_cost(*owner))) owner = user.node;
    }
    return owner;
  }

  void route_tile(uint32_t tile_index) {
    const uint32_t own_node = topology_.node_index;
    const bool is_used = std::ranges::find(users_, own_node, &TileRun::node) != users_.end();
    NodeTile* tile = is_used ? &plan_.tiles[next_tile_index_++] : nullptr;
    for (const TileRun& user : users_) contributors_[user.node].routed_tile_count += user.is_contributed;
    if (std::ranges::none_of(users_, &TileRun::is_needed)) return;
    const std::optional<uint32_t> owner = select_owner(tile_index);
    if (owner) {
      Contributor& contributor = contributors_[*owner];
      contributor.transfer_count += users_.size() - 1;
      contributor.first_owned_tile_index = std::min(contributor.first_owned_tile_index, tile_index);
    }
    if (!tile) return;
    if (owner && owner != own_node) {
      if (!tile->contributed.empty()) plan_.outgoing_terms[*owner].push_back(tile);
      if (!tile->needed.empty()) plan_.incoming_sums[*owner].push_back(tile);
      return;
    }
    // Without a contributor, each node that needs the tile computes the empty sum.
    tile->is_shared = owner && users_.size() > 1;
    plan_.owned_tiles.push_back(tile);
    for (const TileRun& user : users_) {
      if (!owner || user.node == own_node) continue;
      if (user.is_contributed) plan_.incoming_terms[user.node].push_back(tile);
      if (user.is_needed) plan_.outgoing_sums[user.node].push_back(tile);
    }
  }

  const Topology& topology_;
  RegionPlan& plan_;
  std::vector<Contributor> contributors_;  ///< For each node.
  std::vector<TileRun> users_;             ///< The runs that contain the current tile.
  size_t next_tile_index_ = 0;             ///< In `plan_.tiles`.
};

}  // namespace

Task build_region_plan(Context& context, const Operation& operation, RegionPlan& plan) {
  const Topology& topology = context.topology;
  co_await gather_node_uses(context, operation, plan.regions.uses);
  if (topology.local_rank == 0) {
    std::vector<TileRun> runs = group_uses(plan, topology.node_index);
    if (const Status status = check_aliasing(plan.regions); !status.ok())
      co_await context.executor.report_error(status);
    const Group drivers = context.make_group(operation.record);
    co_await allgather_runs(drivers, runs);
    TileRouter(topology, plan).route_tiles(runs);
  }
  co_await context.local.synchronize();
}

}  // namespace lockstep::collectives
