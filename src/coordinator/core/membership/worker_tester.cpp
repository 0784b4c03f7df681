#include "coordinator/core/membership/worker_tester.h"

#include <algorithm>

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumPeerCount = 12;
constexpr uint32_t kThroughputPeerCount = 2;
constexpr size_t kHealthyPeerCount = 4;
constexpr size_t kOffsetStride = 37;

/// The powers of two are the links of the collectives. One more offset differs in each test.
std::vector<size_t> select_offsets(size_t worker_count, size_t ring_index) {
  std::vector<size_t> offsets;
  for (size_t offset = 1; offset < worker_count; offset *= 2) offsets.push_back(offset);
  const size_t varied_offset = (3 + ring_index * kOffsetStride) % worker_count;
  if (varied_offset > 0 && std::ranges::count(offsets, varied_offset) == 0) offsets.push_back(varied_offset);
  return offsets;
}

}  // namespace

void WorkerTester::test_group(std::vector<WorkerId> worker_ids, bool measures_machines) {
  const auto get_host = [this](WorkerId worker_id) { return membership_.get_address(worker_id).host(); };
  if (std::ranges::adjacent_find(worker_ids, std::not_equal_to(), get_host) == worker_ids.end()) return;
  std::ranges::sort(worker_ids);
  test_ring(worker_ids, measures_machines);
}

void WorkerTester::test_for_release(WorkerId worker_id, const WorkerHealth& health) {
  if (!is_being_tested(worker_id)) {
    std::vector<WorkerId> ring = select_healthy_peers(worker_id, health);
    ring.insert(ring.begin(), worker_id);
    test_ring(ring, /*measures_machines=*/true);
  }
  last_tests_.at(worker_id).is_for_release = true;
}

void WorkerTester::probe_healthy_peers(WorkerId worker_id, const WorkerHealth& health) {
  if (!is_being_tested(worker_id)) send_test(worker_id, select_healthy_peers(worker_id, health), {});
}

std::vector<WorkerId> WorkerTester::select_healthy_peers(WorkerId worker_id,
                                                         const WorkerHealth& health) const {
  std::vector<WorkerId> peer_ids = membership_.list_live_workers();
  std::erase(peer_ids, worker_id);
  const auto get_preference = [&](WorkerId peer_id) {
    return std::tuple(health.get_condition(peer_id), !is_idle(peer_id), is_being_tested(peer_id), peer_id);
  };
  const auto end = peer_ids.begin() + std::min<ptrdiff_t>(std::ssize(peer_ids), kHealthyPeerCount);
  std::ranges::partial_sort(peer_ids, end, {}, get_preference);
  peer_ids.erase(end, peer_ids.end());
  return peer_ids;
}

void WorkerTester::probe_links(WorkerId worker_id, const std::set<WorkerId>& peer_ids) {
  if (!is_being_tested(worker_id)) send_test(worker_id, std::vector(peer_ids.begin(), peer_ids.end()), {});
}

bool WorkerTester::was_idle(WorkerId worker_id) const {
  return last_tests_.contains(worker_id) && last_tests_.at(worker_id).was_idle && is_idle(worker_id);
}

bool WorkerTester::is_release_test(WorkerId worker_id, uint64_t test_id) const {
  const auto entry = last_tests_.find(worker_id);
  return entry != last_tests_.end() && entry->second.test_id == test_id && entry->second.is_for_release;
}

bool WorkerTester::is_being_tested(WorkerId worker_id) const {
  return last_tests_.contains(worker_id) &&
         clock_.get_active_time() - last_tests_.at(worker_id).start_time < 2 * kWorkerTestInterval;
}

void WorkerTester::test_ring(const std::vector<WorkerId>& ring, bool measures_machines) {
  const std::vector<size_t> offsets = select_offsets(ring.size(), ring_count_++);
  proto::TestWorker test;
  test.set_throughput_peer_count(kThroughputPeerCount);
  test.set_measures_machine(measures_machines);
  for (size_t index = 0; index < ring.size(); ++index) {
    std::vector<WorkerId> peer_ids(offsets.size());
    std::ranges::transform(offsets, peer_ids.begin(),
                           [&](size_t offset) { return ring[(index + offset) % ring.size()]; });
    send_test(ring[index], peer_ids, test);
  }
}

void WorkerTester::send_test(WorkerId worker_id, std::span<const WorkerId> peer_ids, proto::TestWorker test) {
  last_tests_[worker_id] = {++test_count_, clock_.get_active_time(), is_idle(worker_id)};
  test.set_test_id(test_count_);
  for (const WorkerId peer_id : peer_ids.first(std::min(peer_ids.size(), kMaximumPeerCount)))
    *test.add_peers() = membership_.get_address(peer_id);
  proto::Command command;
  *command.mutable_test_worker() = std::move(test);
  membership_.send_command(worker_id, command);
}

}  // namespace lockstep::coordinator
