#pragma once

#include <mutex>

#include "collectives/progress_engine.h"

namespace lockstep::collectives {

/// What the communicators of one rank share. Its ranks are those of the gang.
struct Endpoint {
  Endpoint(Topology gang_topology, std::shared_ptr<NodeMemory> node_memory, StatusPage page,
           CommunicatorOptions& options);

  /// See RuntimeCommunicator::communication_count.
  void count_communication() {
    if (next_communication_handler) std::exchange(next_communication_handler, nullptr)();
    ++communication_count;
  }

  Topology topology;
  std::shared_ptr<NodeMemory> memory;
  StatusPage status_page;
  AttemptId attempt_id;
  Duration timeout;
  uint32_t host_rank_count;
  uint64_t communication_count = 0;
  std::function<void()> next_communication_handler;
  std::mutex worker_mutex;  ///< Separates a helper's spans from its checkpoint votes.
  TimelineRecorder timeline;
  Executor executor;
  Poller poller;
  LinkSource link_source;
  PeerTable peers;
  NodeLinks node_links;
  ProgressEngine engine;  ///< Last, so that its thread stops first.
};

}  // namespace lockstep::collectives
