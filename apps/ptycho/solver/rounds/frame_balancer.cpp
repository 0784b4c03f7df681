#include "ptycho/solver/rounds/frame_balancer.h"

#include <algorithm>
#include <numeric>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// The weight of the latest sample in a cost's moving average.
constexpr double kSampleWeight = 0.35;
/// Limits the effect of one pause on a cost.
constexpr double kMaximumSampleRatio = 2;
/// Each call continues from the previous splits, so a few sweeps follow the changes of the costs.
constexpr int kSweepCount = 8;

}  // namespace

void update_frame_costs(std::span<const int32_t> microseconds, std::span<const int32_t> frame_counts,
                        std::span<NodeLoad> loads) {
  const double mean_microseconds = std::accumulate(microseconds.begin(), microseconds.end(), 0.0) /
                                   std::accumulate(frame_counts.begin(), frame_counts.end(), 0.0);
  for (size_t node = 0; node < loads.size(); ++node) {
    if (microseconds[node] == 0 || frame_counts[node] == 0) continue;
    const double sample = microseconds[node] / (frame_counts[node] * mean_microseconds);
    double& cost = loads[node].frame_cost;
    cost += kSampleWeight * (std::min(sample, kMaximumSampleRatio * cost) - cost);
  }
}

void balance_borders(std::span<Border> borders, std::span<NodeLoad> loads) {
  const auto get_time = [](NodeLoad load) { return static_cast<double>(load.frame_count) * load.frame_cost; };
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    for (Border& border : borders) {
      NodeLoad& first = loads[border.first_node];
      NodeLoad& second = loads[border.second_node];
      const auto shift =
          static_cast<int64_t>((get_time(second) - get_time(first)) / (first.frame_cost + second.frame_cost));
      const int64_t split = std::clamp<int64_t>(border.split + shift, 0, border.frame_count);
      first.frame_count += split - border.split;
      second.frame_count -= split - border.split;
      border.split = static_cast<uint32_t>(split);
    }
  }
}

Result<FrameBalancer> FrameBalancer::create(Communicator& communicator, const NodeFrames& frames) {
  const GangShares& shares = frames.gang_shares;
  FrameBalancer balancer;
  balancer.node_index_ = communicator.node_index();
  NodeArrayAllocator allocator;
  allocator.add_array(balancer.held_frames_, frames.held_frames.size());
  allocator.add_array(balancer.borders_, shares.borders.size());
  allocator.add_array(balancer.loads_, shares.own_counts.size());
  allocator.add_array(balancer.active_frames_, frames.get_held_positions().size());
  allocator.add_value(balancer.active_count_);
  LOCKSTEP_ASSIGN_OR_RETURN(balancer.buffer_, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    std::ranges::copy(frames.held_frames, balancer.held_frames_.begin());
    std::ranges::copy(shares.borders, balancer.borders_.begin());
    std::ranges::transform(shares.own_counts, balancer.loads_.begin(),
                           [](uint32_t count) { return NodeLoad{count}; });
    std::iota(balancer.active_frames_.begin(), balancer.active_frames_.end(), 0);
    *balancer.active_count_ = frames.positions.size();
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return balancer;
}

void FrameBalancer::balance_frames(std::span<const int32_t> microseconds,
                                   std::span<const int32_t> frame_counts) const {
  if (borders_.empty()) return;
  update_frame_costs(microseconds, frame_counts, loads_);
  balance_borders(borders_, loads_);
  select_active_frames();
}

void FrameBalancer::select_active_frames() const {
  size_t count = 0;
  for (const auto& [index, slot] : held_frames_) {
    if (!slot.has_border() || borders_[slot.border_index].get_processing_node(slot.offset) == node_index_)
      active_frames_[count++] = index;
  }
  LOCKSTEP_CHECK(std::cmp_equal(count, loads_[node_index_].frame_count));
  *active_count_ = count;
}

}  // namespace lockstep::ptycho
