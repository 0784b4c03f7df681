#include "ptycho/solver/input/frame_holders.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace lockstep::ptycho {
namespace {

/// A node receives and updates every object pixel under its held frames in each round. The borrowed frames
/// may add this fraction of the pixels of its own frames.
constexpr double kMaximumAddedPixelFraction = 0.015;
/// They may always reach this fraction of its shorter side beyond its own.
constexpr double kMinimumRelativeMargin = 0.125;
/// A neighbour's parts are cut for its own margin, and do not line up with this node's edges.
constexpr double kMarginTolerance = 1.5;
/// The nearest nodes that are considered as holders of a node's frames.
constexpr size_t kNeighbourCount = 24;

/// An inclusive range of cell coordinates.
struct Interval {
  double first = HUGE_VAL;
  double last = -HUGE_VAL;

  double get_length() const { return last - first; }
  double get_center() const { return (first + last) / 2; }
  void include_interval(Interval other) {
    *this = {std::min(first, other.first), std::max(last, other.last)};
  }
  double get_gap(Interval other) const { return std::max({first - other.last, other.first - last, 0.0}); }
  /// Returns how far `other` extends beyond this interval.
  double get_overhang(Interval other) const {
    return std::max({first - other.first, other.last - last, 0.0});
  }
  /// The outer parts are at most `margin` wide.
  size_t get_part_index(double value, double margin) const {
    const double width = std::min(margin, get_length() / kPartsPerSide);
    return value < first + width ? 0 : value <= get_center() ? 1 : value <= last - width ? 2 : 3;
  }
};

/// The bounds of some frames' positions.
struct Box {
  Interval rows, columns;
  uint32_t frame_count = 0;

  void add_box(const Box& other) {
    rows.include_interval(other.rows);
    columns.include_interval(other.columns);
    frame_count += other.frame_count;
  }
  void add_frame(FrameCell cell) {
    const double row = cell.row, column = cell.column;
    add_box({{row, row}, {column, column}, 1});
  }
};

struct Share {
  Box own_box;
  Box held_box;
  double margin = 0;
  double maximum_pixel_count = 0;  ///< Of the object, in cells.
  uint64_t maximum_frame_count = 0;
  std::vector<uint32_t> neighbours;
};

/// A rectangle of one owner's frames, all of which get the same holders.
struct Part {
  Box box;
  WorkGroup group;
};

double square_value(double value) { return value * value; }

/// Returns the node of each share of a bisection. Machines with consecutive indices are often slow or fail
/// together, so neighbouring shares get distant nodes.
std::vector<uint32_t> scatter_nodes(uint32_t node_count) {
  auto stride = static_cast<uint32_t>(0.382 * node_count) + 1;
  while (std::gcd(stride, node_count) != 1) ++stride;
  std::vector<uint32_t> nodes(node_count);
  for (uint64_t index = 0; index < node_count; ++index) nodes[index] = index * stride % node_count;
  return nodes;
}

std::vector<uint32_t> select_owners(std::span<const FrameCell> cells, std::span<const uint32_t> read_counts,
                                    std::span<const NodeCapacity> capacities, bool scatters_nodes) {
  std::vector<uint32_t> nodes(capacities.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  if (scatters_nodes) nodes = scatter_nodes(nodes.size());
  std::vector<double> weights;
  for (const uint32_t node : nodes) weights.push_back(capacities[node].core_share);
  std::vector<uint32_t> owners = assign_frames_to_nodes(cells, read_counts, weights);
  for (uint32_t& owner : owners) owner = nodes[owner];
  return owners;
}

class HolderSelection {
 public:
  HolderSelection(std::span<const FrameCell> cells, std::span<const uint32_t> owners,
                  std::span<const NodeCapacity> capacities, uint32_t holder_count, double frame_height,
                  double frame_width)
      : frame_height_(frame_height),
        frame_width_(frame_width),
        shares_(capacities.size()),
        parts_(capacities.size() * kPartsPerSide * kPartsPerSide) {
    for (size_t index = 0; index < cells.size(); ++index)
      shares_[owners[index]].own_box.add_frame(cells[index]);
    for (uint32_t node = 0; node < shares_.size(); ++node) {
      Share& share = shares_[node];
      share.held_box = share.own_box;
      if (share.own_box.frame_count == 0) continue;
      share.maximum_frame_count = std::min<uint64_t>(
          capacities[node].maximum_frame_count, uint64_t{share.own_box.frame_count} * (holder_count + 1));
      limit_area(share);
      share.neighbours = find_neighbours(node);
    }
    for (size_t index = 0; index < cells.size(); ++index) {
      const Share& share = shares_[owners[index]];
      const size_t row = share.own_box.rows.get_part_index(cells[index].row, share.margin);
      const size_t column = share.own_box.columns.get_part_index(cells[index].column, share.margin);
      Part& part =
          parts_[part_indices_.emplace_back((owners[index] * kPartsPerSide + row) * kPartsPerSide + column)];
      part.box.add_frame(cells[index]);
      part.group.holders[0] = owners[index];
    }
  }

  /// Gives each part the nearest holder that it does not have, if one has the memory and the area for it.
  void add_holders() {
    // The parts that are farthest from their next holder come last, and are the first to lack memory.
    std::vector<std::pair<double, size_t>> order;
    for (size_t index = 0; index < parts_.size(); ++index) {
      if (const auto holder = find_holder(parts_[index])) order.emplace_back(holder->first, index);
    }
    std::ranges::sort(order);
    for (const auto& [distance, index] : order) {
      Part& part = parts_[index];
      const auto holder = find_holder(part);
      if (!holder) continue;
      shares_[holder->second].held_box.add_box(part.box);
      part.group.holders[part.group.holder_count++] = holder->second;
    }
  }

  /// Merges the parts that have the same holders.
  HolderPlan make_plan() {
    HolderPlan plan;
    std::vector<uint32_t> part_groups(parts_.size());
    std::map<std::pair<uint32_t, std::array<uint32_t, kMaximumHolderCount>>, uint32_t> group_indices;
    for (size_t index = 0; index < parts_.size(); ++index) {
      WorkGroup& group = parts_[index].group;
      if (parts_[index].box.frame_count == 0) continue;
      std::ranges::sort(std::span(group.holders).first(group.holder_count).subspan(1));
      const auto [entry, is_new] =
          group_indices.try_emplace({group.holder_count, group.holders}, plan.groups.size());
      if (is_new) plan.groups.push_back(group);
      plan.groups[entry->second].item_count += parts_[index].box.frame_count;
      part_groups[index] = entry->second;
    }
    for (const uint32_t part_index : part_indices_) plan.group_indices.push_back(part_groups[part_index]);
    return plan;
  }

 private:
  double count_pixels(const Box& box, double margin) const {
    return (box.rows.get_length() + frame_height_ + 2 * margin) *
           (box.columns.get_length() + frame_width_ + 2 * margin);
  }

  void limit_area(Share& share) const {
    const Box& box = share.own_box;
    const double added_pixel_count =
        kMaximumAddedPixelFraction * box.frame_count * frame_height_ * frame_width_;
    const double mean_side =
        (box.rows.get_length() + frame_height_ + box.columns.get_length() + frame_width_) / 2;
    share.margin =
        std::max((std::sqrt(square_value(mean_side) + added_pixel_count) - mean_side) / 2,
                 kMinimumRelativeMargin * std::min(box.rows.get_length(), box.columns.get_length()));
    share.maximum_pixel_count = count_pixels(box, kMarginTolerance * share.margin);
  }

  std::vector<uint32_t> find_neighbours(uint32_t node) const {
    const Box& box = shares_[node].own_box;
    const auto node_count = static_cast<uint32_t>(shares_.size());
    // Among equally near nodes, as for coincident frames, each node prefers those that follow it.
    std::vector<std::pair<double, uint32_t>> candidates;
    for (uint32_t step = 1; step < node_count; ++step) {
      const Box& other = shares_[node + step - (node + step < node_count ? 0 : node_count)].own_box;
      if (other.frame_count == 0) continue;
      candidates.emplace_back(
          square_value(box.rows.get_gap(other.rows)) + square_value(box.columns.get_gap(other.columns)),
          step);
    }
    const auto end = candidates.begin() + std::min<ptrdiff_t>(kNeighbourCount, std::ssize(candidates));
    std::ranges::partial_sort(candidates, end);
    std::vector<uint32_t> neighbours;
    for (const auto& [distance, step] : std::span(candidates.begin(), end))
      neighbours.push_back((node + step) % node_count);
    return neighbours;
  }

  /// Returns the squared distance and the node.
  std::optional<std::pair<double, uint32_t>> find_holder(const Part& part) const {
    std::optional<std::pair<double, uint32_t>> best;
    if (part.box.frame_count == 0) return best;
    for (const uint32_t node : shares_[part.group.holders[0]].neighbours) {
      const Share& share = shares_[node];
      const double distance = square_value(share.own_box.rows.get_overhang(part.box.rows)) +
                              square_value(share.own_box.columns.get_overhang(part.box.columns));
      if (best && distance >= best->first) continue;
      Box box = share.held_box;
      box.add_box(part.box);
      if (box.frame_count <= share.maximum_frame_count && count_pixels(box, 0) <= share.maximum_pixel_count &&
          std::ranges::count(part.group.get_holders(), node) == 0)
        best = {distance, node};
    }
    return best;
  }

  double frame_height_;
  double frame_width_;
  std::vector<Share> shares_;
  std::vector<Part> parts_;
  std::vector<uint32_t> part_indices_;  ///< Of each frame.
};

}  // namespace

HolderPlan plan_holders(std::span<const FrameCell> cells, std::span<const uint32_t> read_counts,
                        std::span<const NodeCapacity> capacities, uint32_t holder_count, double frame_height,
                        double frame_width) {
  std::vector<uint32_t> owners = select_owners(cells, read_counts, capacities, holder_count > 1);
  HolderPlan plan;
  if (holder_count > 1) {
    HolderSelection selection(cells, owners, capacities, holder_count, frame_height, frame_width);
    for (uint32_t count = 1; count < holder_count; ++count) selection.add_holders();
    plan = selection.make_plan();
  } else {
    for (uint32_t node = 0; node < capacities.size(); ++node) plan.groups.push_back({.holders = {node}});
    for (const uint32_t owner : owners) ++plan.groups[owner].item_count;
    plan.group_indices = std::move(owners);
  }
  std::vector<uint32_t> next_ids{0};
  for (const WorkGroup& group : plan.groups) next_ids.push_back(next_ids.back() + group.item_count);
  plan.item_ids.reserve(cells.size());
  for (const uint32_t group_index : plan.group_indices) plan.item_ids.push_back(next_ids[group_index]++);
  return plan;
}

}  // namespace lockstep::ptycho
