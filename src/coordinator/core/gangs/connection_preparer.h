// Lets the workers of a reservation open the gang's connections while its input is still being produced.
#pragma once

#include "coordinator/core/jobs/stage_inputs.h"

namespace lockstep::coordinator {

/// Each reserved worker connects to one holder of each input block, and to the other machines with which it
/// will run collectives. On some networks, many first packets at once take seconds, so the connections are
/// spread over time (journal/decisions/prepared-connections.md).
class ConnectionPreparer {
 public:
  /// `inputs` outlives this object.
  ConnectionPreparer(CoreContext& context, StageKey key, const StageInputs& inputs)
      : context_(context), key_(key), inputs_(inputs), next_step_(context.clock) {}

  void set_enabled(bool is_enabled);

 private:
  /// A worker needs a connection to any one of these. They are sorted.
  using PeerChoice = std::vector<WorkerId>;
  /// When a worker was last told to connect to each peer.
  using RequestTimes = std::map<WorkerId, Duration>;

  void run_step();
  std::vector<PeerChoice> list_input_holders() const;
  std::vector<PeerChoice> list_collective_peers(std::span<const WorkerId> nodes, size_t node_index) const;
  /// Returns the peers that `worker_id` should contact in this step.
  std::vector<WorkerId> select_peers(WorkerId worker_id, size_t node_index,
                                     std::span<const PeerChoice> choices);
  void send_peers(WorkerId worker_id, std::span<const WorkerId> peer_ids);

  CoreContext& context_;
  const StageKey key_;
  const StageInputs& inputs_;
  ScheduledCall next_step_;
  std::map<WorkerId, RequestTimes> request_times_;
  std::map<WorkerId, uint32_t> incoming_counts_;  ///< The new connections to each peer in this step.
};

}  // namespace lockstep::coordinator
