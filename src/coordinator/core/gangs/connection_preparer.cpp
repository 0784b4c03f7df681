#include "coordinator/core/gangs/connection_preparer.h"

#include "common/network_radix.h"
#include "proto/storage_control.pb.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kStepInterval = std::chrono::milliseconds(400);
/// A worker closes a connection that was unused for 20 s.
constexpr Duration kRenewalInterval = std::chrono::seconds(12);
/// The new connections of one worker in one step. The first limit applies to holders and to collectives each.
constexpr uint32_t kMaximumOutgoingCount = 4;
constexpr uint32_t kMaximumIncomingCount = 32;
constexpr size_t kMaximumPeerCount = 128;
/// The tasks of a reservation rotate over few workers, so its latest fragments show all holders.
constexpr uint32_t kInspectedFragmentCount = 64;

}  // namespace

void ConnectionPreparer::set_enabled(bool is_enabled) {
  if (!is_enabled) {
    next_step_.cancel();
    request_times_.clear();
  } else if (!next_step_.is_pending()) {
    next_step_.start(kStepInterval, [this] { run_step(); });
  }
}

void ConnectionPreparer::run_step() {
  next_step_.start(kStepInterval, [this] { run_step(); });
  std::vector<WorkerId> nodes = context_.scheduler.list_reservation_workers(key_, /*spare_count=*/0);
  std::ranges::sort(nodes);  // The order of a first attempt.
  const std::vector<PeerChoice> holders = list_input_holders();
  incoming_counts_.clear();
  for (size_t index = 0; index < nodes.size(); ++index) {
    std::vector<WorkerId> peer_ids = select_peers(nodes[index], index, holders);
    std::ranges::copy(select_peers(nodes[index], index, list_collective_peers(nodes, index)),
                      std::back_inserter(peer_ids));
    if (!peer_ids.empty()) send_peers(nodes[index], peer_ids);
  }
}

std::vector<ConnectionPreparer::PeerChoice> ConnectionPreparer::list_input_holders() const {
  proto::Manifest manifest;
  for (const StageInput& input : inputs_.edges) {
    if (input.producer == nullptr) continue;
    const uint32_t fragment_count = input.dataset->get_fragment_count();
    for (uint32_t age = 1; age <= std::min(fragment_count, kInspectedFragmentCount); ++age) {
      const RetainedManifest* data = input.dataset->get_fragment_data(fragment_count - age);
      if (data != nullptr && !data->get_manifest().parts().empty())
        *manifest.add_parts()->mutable_block() = data->get_manifest().parts(0).block();
    }
  }
  context_.catalog->fill_locations(manifest);
  std::set<PeerChoice> choices;
  for (const proto::Part& part : manifest.parts()) {
    PeerChoice choice;
    for (const uint32_t worker_id : part.block().worker_ids()) choice.push_back({worker_id});
    std::ranges::sort(choice);
    if (!choice.empty()) choices.insert(std::move(choice));
  }
  return {choices.begin(), choices.end()};
}

std::vector<ConnectionPreparer::PeerChoice> ConnectionPreparer::list_collective_peers(
    std::span<const WorkerId> nodes, size_t node_index) const {
  // The ranks open their own connections, so only the network's path between two machines can be prepared.
  const std::string& host = context_.membership.get_address(nodes[node_index]).host();
  const size_t radix = select_network_radix(nodes.size());
  std::vector<PeerChoice> choices;
  for (size_t stride = 1; stride < nodes.size(); stride *= radix) {
    for (size_t offset = stride; offset < std::min(stride * radix, nodes.size()); offset += stride) {
      const WorkerId peer_id = nodes[(node_index + offset) % nodes.size()];
      if (context_.membership.get_address(peer_id).host() != host) choices.push_back({peer_id});
    }
  }
  return choices;
}

std::vector<WorkerId> ConnectionPreparer::select_peers(WorkerId worker_id, size_t node_index,
                                                       std::span<const PeerChoice> choices) {
  const Duration now = context_.clock.get_active_time();
  RequestTimes& times = request_times_[worker_id];
  std::erase_if(times, [&](const auto& entry) { return now - entry.second >= 2 * kRenewalInterval; });
  std::vector<WorkerId> peer_ids;
  uint32_t outgoing_count = 0;
  for (size_t offset = 0; offset < choices.size(); ++offset) {
    // Different workers start with different peers, and select different replicas.
    const PeerChoice& choice = choices[(node_index + offset) % choices.size()];
    if (std::ranges::binary_search(choice, worker_id)) continue;
    const auto connected =
        std::ranges::find_if(choice, [&](WorkerId peer_id) { return times.contains(peer_id); });
    const WorkerId peer_id = connected != choice.end() ? *connected : choice[node_index % choice.size()];
    if (connected != choice.end()) {
      if (now - times[peer_id] < kRenewalInterval) continue;
    } else {
      if (outgoing_count == kMaximumOutgoingCount || times.size() == kMaximumPeerCount ||
          incoming_counts_[peer_id] == kMaximumIncomingCount) {
        continue;
      }
      ++outgoing_count;
      ++incoming_counts_[peer_id];
    }
    times[peer_id] = now;
    peer_ids.push_back(peer_id);
  }
  return peer_ids;
}

void ConnectionPreparer::send_peers(WorkerId worker_id, std::span<const WorkerId> peer_ids) {
  storage::wire::WorkerStorageCommand body;
  for (const WorkerId peer_id : peer_ids)
    *body.add_expected_peers() = context_.membership.get_address(peer_id);
  proto::Command command;
  command.mutable_storage()->set_body(body.SerializeAsString());
  context_.membership.send_command(worker_id, command);
}

}  // namespace lockstep::coordinator
