// How the runtime creates a rank's Communicator.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "collectives/shared_memory/status_page.h"
#include "collectives/timeline_recorder.h"
#include "common/file_descriptor.h"
#include "common/identifiers.h"
#include "lockstep/collectives.h"

namespace lockstep {

struct OpenedLink {
  uint32_t peer_rank = 0;
  uint32_t channel = 0;
  bool is_initiator = false;
  FileDescriptor socket;  ///< A connected stream socket with no unread handshake bytes.
};

/// Supplies connections to the ranks of other nodes. Calls come from either thread of a rank, never from both
/// at once. Two ranks may request a link to each other at the same time, which gives two connections.
class LinkProvider {
 public:
  virtual ~LinkProvider() = default;

  /// Asks for a new connection and does not wait for it. Both ranks later get it from receive_link.
  virtual Status request_link(uint32_t peer_rank, uint32_t channel) = 0;
  /// Readable while receive_link has a link to return.
  virtual int poll_descriptor() const = 0;
  /// Returns the next opened link, or nothing if none is pending. Does not block.
  virtual Result<std::optional<OpenedLink>> receive_link() = 0;
};

struct CommunicatorOptions {
  uint32_t rank = 0;
  std::vector<uint32_t> node_rank_counts;
  AttemptId attempt_id;
  /// An operation fails after this long without progress.
  Duration timeout = std::chrono::minutes(10);
  NodeFiles files;
  std::unique_ptr<LinkProvider> link_provider;
  /// Optional. Called once, on the caller's thread, when this rank's first blocking barrier has completed.
  std::function<void()> on_first_barrier;
  /// The gang's ranks on this host, over all its nodes. 0 means that every node is a separate host.
  uint32_t host_rank_count = 0;
  /// Optional. Receives the rank's timeline, on the caller's thread.
  SpanSink span_sink;
  /// Selects the order of reductions. By default, `host_rank_count` decides.
  std::optional<bool> uses_single_host_schedules;
};

/// The time that a rank's threads have spent in its collectives, without the time in which they slept.
struct CollectiveTime {
  Duration working{};
  Duration polling{};
};

/// A Communicator whose sequence also includes the collectives that the runtime implements.
class RuntimeCommunicator : public Communicator {
 public:
  /// The running hash of the arguments of all collectives that this rank has entered.
  virtual uint64_t collective_hash() const = 0;
  /// Increases with every call, except a checkpoint, through which this rank can get data of another.
  virtual uint64_t communication_count() const = 0;
  /// Calls `handler` once, immediately before that count next increases.
  virtual void set_next_communication_handler(std::function<void()> handler) = 0;

  /// Enters a kFence or kCheckpoint (with the round as `argument`), and returns its sequence number.
  virtual uint64_t enter_runtime_collective(OperationKind kind, uint64_t argument) = 0;
  virtual void complete_runtime_collective(uint64_t sequence_number) = 0;

  /// Fails in the body of run_on_first_ranks, with an error that names `operation_name`.
  virtual Status check_all_ranks_active(std::string_view operation_name) const = 0;
  /// A rank that is idle in run_on_first_ranks calls `handler` for each kCheckpoint that local rank 0
  /// completes.
  virtual void set_idle_checkpoint_handler(std::function<Status(const OperationRecord&)> handler) = 0;
  /// Passes the remaining spans to CommunicatorOptions::span_sink.
  virtual void flush_timeline() = 0;
  virtual CollectiveTime get_collective_time() = 0;
};

/// Waits for no other rank, opens no link and starts no thread. The first asynchronous operation starts one.
Result<std::unique_ptr<RuntimeCommunicator>> create_communicator(CommunicatorOptions options);

}  // namespace lockstep
