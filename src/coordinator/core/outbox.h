// Collects the frames of one batch of events.
#pragma once

#include <unordered_map>

#include "coordinator/core/coordinator_types.h"
#include "proto/client.pb.h"
#include "proto/worker.pb.h"

namespace lockstep::coordinator {

struct WorkerConnection {
  ConnectionId connection_id;
  uint64_t incarnation = 0;
};

/// The commands of a batch for one worker share frames of bounded size.
class Outbox {
 public:
  explicit Outbox(Revision epoch) : epoch_(epoch) {}
  void set_generation(uint64_t generation) { generation_ = generation; }

  /// `shared_fields` is a serialized Command of the same kind, which the receiver's parser merges into
  /// `command`. Fields that many workers receive are thus serialized once.
  void send_command(WorkerConnection connection, const proto::Command& command,
                    std::string_view shared_fields = {});
  void send_response(ConnectionId connection_id, const proto::ClientResponse& response);
  void close_connection(ConnectionId connection_id);
  void add_log_line(std::string line) { effects_.log_lines.push_back(std::move(line)); }

  CoordinatorEffects take_effects();

 private:
  const Revision epoch_;
  uint64_t generation_ = 0;
  CoordinatorEffects effects_;
  std::unordered_map<ConnectionId, size_t> worker_frame_indices_;
};

}  // namespace lockstep::coordinator
