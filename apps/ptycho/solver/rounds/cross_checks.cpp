#include "ptycho/solver/rounds/cross_checks.h"

#include <cstring>
#include <map>
#include <numeric>

#include "ptycho/solver/rounds/value_hash.h"

namespace lockstep::ptycho {
namespace {

/// The nodes compute one check for this many frames.
constexpr uint64_t kFramesPerCheck = 100;
/// The checks use only this many frames of a shared group, because each of its holders must decode them.
constexpr uint64_t kSharedSampleCount = 3;
/// A prime, which visits the samples in an order that covers the object evenly.
constexpr uint64_t kSampleStride = 1'000'003;

/// The table has this entry for each node, and then `differences_`.
struct NodeEntry {
  uint32_t arithmetic_class = 0;
  uint32_t probe_hash = 0;
};
constexpr size_t kEntryValueCount = sizeof(NodeEntry) / sizeof(int32_t);

/// Nodes of one class compute equal terms. FFTW selects its code by the CPU.
uint32_t get_arithmetic_class(KernelKind kernel_kind) {
  if (kernel_kind != KernelKind::kGeneral) return 0;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return 4;
  if (__builtin_cpu_supports("avx2")) return 3;
  if (__builtin_cpu_supports("avx")) return 2;
#endif
  return 1;
}

std::optional<Defect> compare_probes(std::span<const NodeEntry> entries, std::span<const NodeRole> roles,
                                     uint32_t end_round) {
  std::map<uint32_t, std::vector<uint32_t>> nodes_by_hash;
  for (uint32_t node = 0; node < roles.size(); ++node) {
    if (adds_terms(roles[node])) nodes_by_hash[entries[node].probe_hash].push_back(node);
  }
  if (nodes_by_hash.size() == 1) return std::nullopt;
  const auto [least, most] =
      std::ranges::minmax_element(nodes_by_hash, {}, [](const auto& entry) { return entry.second.size(); });
  const bool has_majority = std::ssize(most->second) * 2 > std::ranges::count_if(roles, adds_terms);
  if (!has_majority)
    return Defect{std::nullopt, fmt::format("the nodes have different probes in round {}", end_round)};
  return Defect{least->second.front(),
                fmt::format("its probe differs from that of {} other nodes in round {}", most->second.size(),
                            end_round)};
}

}  // namespace

std::optional<uint32_t> find_outvoted_node(std::span<const NodePair> disagreeing_pairs) {
  std::map<uint32_t, std::vector<uint32_t>> opponents;
  for (const auto& [first, second] : disagreeing_pairs) {
    opponents[first].push_back(second);
    opponents[second].push_back(first);
  }
  for (const auto& [node, others] : opponents) {
    const auto has_fewer = [&, count = others.size()](uint32_t other) {
      return opponents.at(other).size() < count;
    };
    if (std::ranges::all_of(others, has_fewer)) return node;
  }
  return std::nullopt;
}

CrossChecks::CrossChecks(const Communicator& communicator, const NodeState& state)
    : state_(&state), node_index_(communicator.node_index()), node_count_(communicator.node_count()) {
  std::vector<uint32_t> frame_indices(state.frames.item_ids.size());
  std::iota(frame_indices.begin(), frame_indices.end(), 0);
  std::ranges::sort(frame_indices, {}, [&](uint32_t index) { return state.frames.item_ids[index]; });
  auto next_frame = frame_indices.begin();
  for (uint32_t index = 0; index < state.frames.groups.size(); ++index) {
    const WorkGroup& group = state.frames.groups[index];
    for (const uint32_t first : group.get_holders()) {
      for (const uint32_t second : group.get_holders()) {
        if (first < second) pairs_.emplace_back(first, second);
      }
      if (first != node_index_) continue;
      groups_.push_back({index, {next_frame, next_frame + group.item_count}});
      next_frame += group.item_count;
    }
  }
  std::ranges::sort(pairs_);
  pairs_.erase(std::ranges::unique(pairs_).begin(), pairs_.end());
  differences_.resize(pairs_.size());
}

std::vector<uint32_t> CrossChecks::select_frames(uint32_t round, std::span<const NodeRole> roles) {
  round_ = round;
  selections_.clear();
  std::vector<uint32_t> frame_indices;
  // A shift of the probe uses the math library, which may round differently on another machine.
  if (!adds_terms(roles[node_index_]) || state_->rule.shifts_probe(round)) return frame_indices;
  for (const HeldGroup& held : groups_) {
    const WorkGroup& group = state_->frames.groups[held.group_index];
    Selection selection;
    std::ranges::copy_if(group.get_holders(), std::back_inserter(selection.other_holders),
                         [&](uint32_t holder) { return holder != node_index_ && adds_terms(roles[holder]); });
    selection.is_repeated = selection.other_holders.size() < 2;
    const size_t repeat_count = selection.is_repeated ? 2 : 1;
    const uint64_t period = kFramesPerCheck * repeat_count * (selection.other_holders.size() + 1);
    const auto count_checks = [&](uint64_t round_count) {
      return (round_count * group.item_count + held.group_index * kSampleStride % period) / period;
    };
    const uint64_t sample_count = group.holder_count > 1 ? kSharedSampleCount : group.item_count;
    for (uint64_t number = count_checks(round); number < count_checks(round + 1); ++number) {
      const uint64_t sample = number * kSampleStride % sample_count;
      frame_indices.insert(frame_indices.end(), repeat_count,
                           held.frame_indices[(2 * sample + 1) * group.item_count / (2 * sample_count)]);
      selections_.push_back(selection);
    }
  }
  return frame_indices;
}

std::optional<Defect> CrossChecks::record_checks(std::span<const FrameChecks::Check> checks) {
  auto check = checks.begin();
  for (const Selection& selection : selections_) {
    const auto& [frame_index, hash] = *check++;
    if (selection.is_repeated && (check++)->hash != hash) {
      return Defect{node_index_, fmt::format("it computed frame {} twice in round {}, with different results",
                                             state_->frames.frame_indices[frame_index], round_)};
    }
    for (const uint32_t other : selection.other_holders) {
      const auto pair = std::ranges::lower_bound(pairs_, NodePair(std::minmax(node_index_, other)));
      differences_[pair - pairs_.begin()] += node_index_ < other ? hash.value() : 0 - hash.value();
    }
  }
  return std::nullopt;
}

std::vector<int32_t> CrossChecks::take_table() {
  std::vector<int32_t> table(kEntryValueCount * node_count_);
  if (node_count_ > 1) {
    NodeEntry entry{get_arithmetic_class(state_->frames.kernel_kind)};
    for (const ByteSpan bytes : {std::as_bytes(state_->probe), std::as_bytes(state_->probe_velocity)})
      entry.probe_hash = extend_hash(entry.probe_hash, bytes);
    std::memcpy(&table[kEntryValueCount * node_index_], &entry, sizeof(entry));
  }
  for (uint32_t& difference : differences_)
    table.push_back(static_cast<int32_t>(std::exchange(difference, 0)));
  return table;
}

std::optional<Defect> CrossChecks::find_defect(std::span<const int32_t> table,
                                               std::span<const NodeRole> roles, uint32_t end_round) const {
  std::vector<NodeEntry> entries(node_count_);
  std::ranges::copy(std::as_bytes(table.first(kEntryValueCount * node_count_)),
                    std::as_writable_bytes(std::span(entries)).begin());
  if (std::optional<Defect> defect = compare_probes(entries, roles, end_round)) return defect;
  std::vector<NodePair> disagreeing_pairs;
  for (size_t index = 0; const auto& [first, second] : pairs_) {
    if (table[kEntryValueCount * node_count_ + index++] != 0 &&
        entries[first].arithmetic_class == entries[second].arithmetic_class)
      disagreeing_pairs.emplace_back(first, second);
  }
  if (disagreeing_pairs.empty()) return std::nullopt;
  if (const std::optional<uint32_t> node = find_outvoted_node(disagreeing_pairs)) {
    return Defect{
        node, fmt::format("its results for frames before round {} differ from those of their other holders",
                          end_round)};
  }
  return Defect{std::nullopt,
                fmt::format("nodes {} and {} have different results for a frame before round {}",
                            disagreeing_pairs[0].first, disagreeing_pairs[0].second, end_round)};
}

}  // namespace lockstep::ptycho
