#pragma once

#include <optional>

#include "lockstep/types.h"
#include "proto/gang.pb.h"

namespace lockstep {

struct RankActivity {
  /// The rank waits neither in a collective nor for a reply of its worker.
  bool is_in_user_code = false;
  bool is_runnable = false;  ///< It runs, or waits for a CPU.
  Duration cpu_time{};
  Duration stall_timeout{};  ///< The argument of Communicator::set_stall_timeout.
};

/// The I/O of one GangMachine: its ranks, their blocks and its connections to other nodes.
/// No function calls a handle_ function of the machine before it returns.
class GangHost {
 public:
  virtual ~GangHost() = default;

  /// Queues `message` on the ordered connection to a tree neighbour. The first message to the parent
  /// connects; messages to a child wait for its connection. An error leads to handle_peer_disconnected.
  virtual void send_to_peer(uint32_t node_index, const proto::PeerMessage& message) = 0;
  /// Called in every tick. Returns a node to which a connection of the tree or of a rank has delivered
  /// nothing for `timeout`, although it has bytes to send and an open window.
  virtual std::optional<uint32_t> find_stalled_connection(Duration active_time, Duration timeout) = 0;
  /// Whether bytes that the rank has sent are on their way to another node.
  virtual bool is_transferring(uint32_t /*local_rank*/) const { return false; }

  /// Creates the local ranks, which do not yet enter user code. Leads to handle_ranks_launched.
  virtual void launch_ranks() = 0;
  /// Returns what launch_ranks is waiting for, or an empty string.
  virtual std::string describe_launch_wait() const { return {}; }
  /// All ranks of the gang exist: lets the local ranks enter user code.
  virtual void start_ranks(proto::GangData data) = 0;
  /// GangMachine::get_batches() has further batches, a sealed input or the slots. Follows start_ranks.
  virtual void handle_input_changed() {}
  /// Answers the fence of every local rank.
  virtual void complete_fence() = 0;
  /// Makes the local ranks' output, or their oldest unacknowledged checkpoint, durable.
  /// Leads to handle_blocks_stored.
  virtual void store_blocks(bool is_output) = 0;
  /// Called when the output of the local ranks is durable.
  virtual proto::NodeProfile get_profile() const { return {}; }
  /// Answers the oldest unacknowledged checkpoint of every local rank.
  virtual void acknowledge_checkpoint() = 0;
  /// The last call. Ends the local ranks, and closes the connections after their queued messages.
  /// Leads to handle_ranks_stopped.
  virtual void stop_ranks(bool is_committed) = 0;

  /// Returns a value that changes whenever the rank begins to wait in a call or completes one.
  virtual uint64_t get_progress_count(uint32_t local_rank) const = 0;
  virtual proto::CollectiveStatus get_collective_status(uint32_t local_rank) const = 0;
  /// Called only for a rank that has made no progress since the previous tick.
  virtual RankActivity get_rank_activity(uint32_t local_rank) const = 0;
  /// Called on the root in each tick in which some ranks have finished and the others except rank 0 sleep.
  /// Returns whether those wait in a rendezvous of torch.distributed that none of them can complete.
  virtual bool is_rendezvous_blocked(uint32_t /*running_rank_count*/) { return false; }
};

}  // namespace lockstep
