// A process's connection to its worker (proto/runtime.proto).
#pragma once

#include <map>
#include <set>

#include "common/message_socket.h"
#include "proto/runtime.pb.h"

namespace lockstep {

/// Not thread-safe. Calls have no deadline, because the worker kills the process when its attempt ends.
class WorkerChannel {
 public:
  struct Message {
    proto::SupervisorMessage content;
    std::vector<FileDescriptor> descriptors;
  };

  explicit WorkerChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  Result<Message> receive_message();
  Status send_message(proto::ProcessMessage message, std::span<const int> descriptors = {});

  /// Sends a message that the worker answers, and returns the identifier for wait_for_reply.
  Result<uint64_t> send_request(proto::ProcessMessage request, std::span<const int> descriptors = {});
  /// Returns the Reply, or the error that it holds.
  Result<Message> wait_for_reply(uint64_t request_id);
  Result<Message> call_worker(proto::ProcessMessage request);
  /// Like send_request, for a read whose Reply may be needed only much later. Returns nothing if so many are
  /// pending that another read could exceed the worker's limit. wait_for_reply or discard_reply must follow.
  Result<std::optional<uint64_t>> send_prefetch(proto::ProcessMessage request);
  void discard_reply(uint64_t request_id);
  /// Returns the time spent in wait_for_reply for reads, writes and checkpoints.
  Duration get_storage_wait() const { return storage_wait_; }

 private:
  FileDescriptor socket_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Message> unclaimed_replies_;
  std::set<uint64_t> storage_request_ids_;
  std::set<uint64_t> prefetch_ids_;  ///< Of the prefetches whose Reply has not arrived or is unclaimed.
  std::set<uint64_t> discarded_ids_;
  Duration storage_wait_{};
};

/// At most one request whose Reply is awaited later.
class PendingRequest {
 public:
  explicit PendingRequest(WorkerChannel& channel) : channel_(channel) {}

  /// Requires that wait_for_reply has returned since the previous call.
  Status send_request(proto::ProcessMessage request, std::span<const int> descriptors = {});
  /// Returns at once if no request is pending.
  Status wait_for_reply();

 private:
  WorkerChannel& channel_;
  std::optional<uint64_t> request_id_;
};

}  // namespace lockstep
