#include "scheduler/node_layout.h"

#include <algorithm>
#include <ranges>

namespace lockstep::scheduling {
namespace {

/// Bounds the search for spares in each ranking, beyond the gang's own workers.
constexpr size_t kSpareCandidateCount = 64;

/// The smallest value is the best worker for a node.
struct Candidate {
  bool is_too_small = false;
  WorkerCondition condition;
  bool is_avoided = false;
  bool needs_move = false;
  bool has_previous_node = false;
  bool lacks_program = false;
  uint32_t slot_count = 0;
  WorkerId worker_id;

  friend auto operator<=>(const Candidate&, const Candidate&) = default;
};

std::vector<Candidate> list_candidates(const WaitingGang& gang, const SlotSources& sources) {
  std::map<WorkerId, bool> has_previous_node;
  for (const WorkerSlots& node : gang.previous_slots) has_previous_node[node.worker_id] = true;
  for (const auto& [count, worker_id] : gang.reservation.slots.get_entries())
    has_previous_node.try_emplace(worker_id);
  for (const WorkerTier& tier : sources.tiers) {
    for (const auto& [count, worker_id] : tier.total_slots.get_entries())
      has_previous_node.try_emplace(worker_id);
  }
  std::vector<Candidate> candidates;
  for (const auto& [worker_id, has_node] : has_previous_node) {
    const uint32_t slot_count = count_obtainable_slots(gang, sources, worker_id);
    if (slot_count == 0) continue;
    candidates.push_back({.condition = sources.workers.find_worker(worker_id)->condition,
                          .is_avoided = gang.request.avoided_workers.contains(worker_id),
                          .has_previous_node = has_node,
                          .lacks_program = !has_node && !gang.request.spare_workers.contains(worker_id),
                          .slot_count = slot_count,
                          .worker_id = worker_id});
  }
  return candidates;
}

/// Moves `nodes`, which have equal sizes, to the best of `candidates`, and removes those. Returns false if
/// too few are large enough.
bool assign_workers(std::vector<WorkerSlots*> nodes, std::vector<Candidate>& candidates) {
  const uint32_t slot_count = nodes.front()->slot_count;
  std::set<WorkerId> current_workers;
  for (const WorkerSlots* node : nodes) current_workers.insert(node->worker_id);
  for (Candidate& candidate : candidates) {
    candidate.is_too_small = candidate.slot_count < slot_count;
    candidate.needs_move = !current_workers.contains(candidate.worker_id);
  }
  std::ranges::sort(candidates);
  if (candidates.size() < nodes.size() || candidates[nodes.size() - 1].is_too_small) return false;

  std::set<WorkerId> selected_workers;
  for (const Candidate& candidate : std::span(candidates).first(nodes.size()))
    selected_workers.insert(candidate.worker_id);
  candidates.erase(candidates.begin(), candidates.begin() + std::ssize(nodes));
  std::erase_if(nodes, [&](const WorkerSlots* node) { return selected_workers.erase(node->worker_id) > 0; });
  for (WorkerSlots* node : nodes)
    node->worker_id = selected_workers.extract(selected_workers.begin()).value();
  return true;
}

}  // namespace

std::vector<WorkerSlots> match_previous_nodes(const WaitingGang& gang, const SlotSources& sources) {
  uint32_t previous_slot_count = 0;
  for (const WorkerSlots& node : gang.previous_slots) previous_slot_count += node.slot_count;
  if (previous_slot_count != gang.slot_count) return {};

  // A worker that fits a node fits all smaller ones too. If the largest nodes choose first, no choice
  // therefore prevents an assignment that exists.
  std::vector<WorkerSlots> nodes = gang.previous_slots;
  std::map<uint32_t, std::vector<WorkerSlots*>, std::greater<>> nodes_by_size;
  for (WorkerSlots& node : nodes) nodes_by_size[node.slot_count].push_back(&node);
  std::vector<Candidate> candidates = list_candidates(gang, sources);
  for (const auto& [slot_count, equal_nodes] : nodes_by_size) {
    if (!assign_workers(equal_nodes, candidates)) return {};
  }
  return nodes;
}

std::set<WorkerId> select_spare_workers(const WaitingGang& gang, const WorkerTable& workers, size_t count) {
  const SlotSources sources{workers, std::span(gang.job->pool->tiers).first(1)};
  std::set<WorkerId> node_ids;
  uint32_t node_slot_count = 0;
  for (const WorkerSlots& node : gang.previous_slots) {
    node_ids.insert(node.worker_id);
    node_slot_count = std::max(node_slot_count, node.slot_count);
  }
  std::set<WorkerId> spare_ids;
  const auto try_add_spare = [&](WorkerId worker_id) {
    if (spare_ids.size() < count && !node_ids.contains(worker_id) &&
        count_obtainable_slots(gang, sources, worker_id) >= node_slot_count)
      spare_ids.insert(worker_id);
  };
  const auto search_ranking = [&](const WorkerRanking& ranking) {
    for (const auto& [slot_count, worker_id] :
         ranking.get_entries() | std::views::reverse |
             std::views::take(node_ids.size() + count + kSpareCandidateCount))
      try_add_spare(worker_id);
  };
  std::ranges::for_each(gang.request.spare_workers, try_add_spare);
  search_ranking(sources.tiers.front().free_slots);
  for (const auto& [priority, tasks] : sources.tiers.front().task_slots_by_priority) {
    if (priority < gang.reservation.priority) search_ranking(tasks);
  }
  return spare_ids;
}

std::vector<WorkerSlots> order_reserved_workers(const WaitingGang& gang) {
  const std::vector<WorkerSlots>& previous_nodes = gang.previous_slots;
  std::map<WorkerId, uint32_t> unordered;
  for (const auto& [count, worker_id] : gang.reservation.slots.get_entries()) unordered[worker_id] = count;

  std::vector<WorkerSlots> workers(unordered.size());
  const size_t common_count = std::min(workers.size(), previous_nodes.size());
  for (size_t index = 0, offset = 0; index < common_count; ++index) {
    if (const auto node = unordered.extract(previous_nodes[index].worker_id)) {
      workers[index + offset] = {node.key(), node.mapped()};
    } else {
      offset = workers.size() - common_count;
    }
  }
  for (WorkerSlots& slots : workers) {
    if (slots.slot_count > 0) continue;
    const auto node = unordered.extract(unordered.begin());
    slots = {node.key(), node.mapped()};
  }
  return workers;
}

}  // namespace lockstep::scheduling
