#pragma once

#include <vector>

#include "proto/worker.pb.h"

namespace lockstep {

class CoordinatorLink;
class WorkerMachine;

/// Sends processes' logs, progress and previews to the coordinator, and keeps logs while there is none.
class OutputForwarder {
 public:
  OutputForwarder(WorkerMachine& machine, const CoordinatorLink& link) : machine_(machine), link_(link) {}

  void forward_output(proto::ProcessOutput output);
  /// Call it when a coordinator has accepted the worker.
  void send_retained_logs();
  /// Whether processes' pipes should be left unread for now.
  bool is_congested() const;

 private:
  WorkerMachine& machine_;
  const CoordinatorLink& link_;
  std::vector<proto::WorkerEvent> retained_logs_;
  size_t retained_size_bytes_ = 0;
};

}  // namespace lockstep
