#pragma once

#include <deque>
#include <numeric>

#include "worker/core/gang_machine.h"

namespace lockstep {

inline constexpr uint64_t kTestAttemptId = 77;

/// Node i runs on worker i + 1.
inline proto::LaunchGang make_test_launch(const std::vector<uint32_t>& rank_counts, uint32_t node_index,
                                          bool has_one_host = false) {
  proto::LaunchGang launch;
  launch.set_job_id(1);
  launch.set_attempt_id(kTestAttemptId);
  launch.set_node_index(node_index);
  for (const uint32_t rank_count : rank_counts) {
    proto::GangNode& node = *launch.add_nodes();
    node.set_rank_count(rank_count);
    node.mutable_address()->set_worker_id(launch.nodes_size());
    node.mutable_address()->set_host("host-" + std::to_string(has_one_host ? 1 : launch.nodes_size()));
  }
  if (node_index == 0) {
    launch.mutable_data()->set_restored_round(40);
    return launch;
  }
  proto::TreePosition& position = *launch.mutable_tree_position();
  position.set_node_count(rank_counts.size());
  position.set_first_rank(std::reduce(rank_counts.begin(), rank_counts.begin() + node_index));
  auto [parent, indices] = find_tree_neighbours(node_index, rank_counts.size());
  indices.insert(indices.end(), {parent, node_index});
  for (const uint32_t index : indices)
    (*position.mutable_nodes())[index] = launch.nodes(static_cast<int>(index));
  launch.clear_nodes();
  return launch;
}

/// Records the calls of a GangMachine.
struct RecordingGangHost : GangHost {
  void send_to_peer(uint32_t node_index, const proto::PeerMessage& message) override {
    outbox.emplace_back(node_index, message);
  }
  std::optional<uint32_t> find_stalled_connection(Duration, Duration) override { return stalled_node; }
  bool is_transferring(uint32_t /*local_rank*/) const override { return has_bytes_in_transit; }
  void launch_ranks() override { ++launch_count; }
  std::string describe_launch_wait() const override { return "the program is loading"; }
  void start_ranks(proto::GangData gang_data) override { data = std::move(gang_data); }
  void complete_fence() override { ++completed_fence_count; }
  void store_blocks(bool /*is_output*/) override { ++store_count; }
  void acknowledge_checkpoint() override { ++acknowledged_count; }
  void stop_ranks(bool /*is_committed*/) override { is_stopped = true; }
  uint64_t get_progress_count(uint32_t /*local_rank*/) const override { return progress_count; }
  RankActivity get_rank_activity(uint32_t /*local_rank*/) const override { return {}; }
  proto::CollectiveStatus get_collective_status(uint32_t /*local_rank*/) const override {
    return collectives;
  }

  std::deque<std::pair<uint32_t, proto::PeerMessage>> outbox;
  std::optional<uint32_t> stalled_node;
  std::optional<proto::GangData> data;
  int launch_count = 0;
  int completed_fence_count = 0;
  int store_count = 0;
  int acknowledged_count = 0;
  bool is_stopped = false;
  bool has_bytes_in_transit = false;
  uint64_t progress_count = 0;
  proto::CollectiveStatus collectives;
};

/// The machines of all nodes of one attempt, connected by queues.
class InMemoryGang {
 public:
  InMemoryGang(uint32_t node_count, uint32_t ranks_per_node, bool has_one_host = false,
               bool has_batched_input = false) {
    auto definition = std::make_shared<proto::DefineStage>();
    definition->mutable_program()->set_uses_runtime(true);
    definition->mutable_stage()->set_collective_timeout_seconds(20);
    if (has_batched_input) definition->mutable_stage()->add_inputs()->set_is_batched(true);
    const GangMachine::Callbacks callbacks{
        .create_host =
            [this](GangMachine&) {
              return std::unique_ptr<GangHost>(hosts.emplace_back(new RecordingGangHost));
            },
        .send_to_coordinator = [this](proto::WorkerEvent event) { events.push_back(std::move(event)); },
        .record_commit = [](const proto::WritePosition&) {}};
    for (uint32_t node_index = 0; node_index < node_count; ++node_index) {
      monitors.emplace_back(/*seed=*/2, now_);
      proto::LaunchGang launch =
          make_test_launch(std::vector(node_count, ranks_per_node), node_index, has_one_host);
      if (has_batched_input && node_index == 0) launch.mutable_data()->add_consumed_prefixes();
      nodes.emplace_back(std::move(launch), definition, callbacks, monitors.back(), now_).start_launch();
    }
  }

  void launch_all_ranks() {
    deliver_messages();
    for (GangMachine& node : nodes) node.handle_ranks_launched({}, {});
    deliver_messages();
  }

  /// Delivers each message twice, because the machines must ignore duplicates.
  void deliver_messages() {
    while (std::ranges::any_of(hosts, [](const RecordingGangHost* host) { return !host->outbox.empty(); })) {
      for (uint32_t source = 0; source < nodes.size(); ++source) {
        for (const auto& [target, message] : std::exchange(hosts[source]->outbox, {})) {
          if (cut_links.contains({source, target}) || stalled_links.contains({source, target})) continue;
          nodes[target].handle_peer_message(source, message);
          nodes[target].handle_peer_message(source, message);
        }
      }
    }
  }

  void exchange_probes(uint32_t source) {
    for (const proto::Datagram::Probe& probe : monitors[source].handle_tick(now_)) {
      const uint32_t target = probe.target().worker_id() - 1;
      probed_links.emplace(source, target);
      if (!cut_links.contains({source, target}) && !cut_links.contains({target, source}))
        monitors[source].record_answer(probe);
    }
    const proto::HealthReport report = monitors[source].take_report();
    for (const proto::LinkReport& link : report.links()) {
      if (has_leader) monitors[source].confirm_failure({link.peer().worker_id()});
    }
  }

  void isolate_node(uint32_t node_index) {
    for (uint32_t other = 0; other < nodes.size(); ++other)
      cut_links.insert({{node_index, other}, {other, node_index}});
  }

  void advance_time(Duration duration, Duration tick_interval = kProbeInterval) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += tick_interval;
      for (uint32_t index = 0; index < nodes.size(); ++index) exchange_probes(index);
      for (GangMachine& node : nodes) node.handle_tick(now_);
      deliver_messages();
    }
  }

  std::optional<proto::Failure> find_first_failure() const {
    const auto event = std::ranges::find_if(events, &proto::WorkerEvent::has_gang_failed);
    return event == events.end() ? std::nullopt : std::optional(event->gang_failed().failure());
  }

  std::string get_failure_message() const {
    return find_first_failure().value_or(proto::Failure()).error().message();
  }
  size_t count_commit_requests() const {
    return std::ranges::count_if(events, &proto::WorkerEvent::has_commit_gang);
  }
  size_t count_stopped_nodes() const { return std::ranges::count_if(hosts, &RecordingGangHost::is_stopped); }

  bool has_leader = true;  ///< It confirms each silent link.
  std::deque<LinkMonitor> monitors;
  std::deque<GangMachine> nodes;
  std::vector<RecordingGangHost*> hosts;
  std::vector<proto::WorkerEvent> events;
  std::set<std::pair<uint32_t, uint32_t>> cut_links;      ///< Source and target.
  std::set<std::pair<uint32_t, uint32_t>> stalled_links;  ///< They pass probes but no messages.
  std::set<std::pair<uint32_t, uint32_t>> probed_links;   ///< They have carried a datagram.

 private:
  TimePoint now_;
};

}  // namespace lockstep
