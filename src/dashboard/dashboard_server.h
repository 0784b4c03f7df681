// The HTTP server of the dashboard and of the Prometheus metrics (docs/dashboard.md).
#pragma once

#include "coordinator/core/cluster_view.h"
#include "net/endpoint.h"
#include "net/event_loop.h"

namespace lockstep::dashboard {

/// Serves on its own threads. Its functions are called on the thread of the coordinator's loop, and it is
/// destroyed after that loop has stopped.
class DashboardServer {
 public:
  static Result<std::unique_ptr<DashboardServer>> start(EventLoop& loop, const Endpoint& endpoint);
  virtual ~DashboardServer() = default;

  /// `view` stays valid until serve_as_standby. `token_key` verifies access tokens.
  virtual void serve_as_leader(const ClusterView& view, std::string token_key) = 0;
  /// Refers browsers to `leader_address`, which is HOST:PORT, or empty if it is unknown.
  virtual void serve_as_standby(std::string leader_address) = 0;
};

}  // namespace lockstep::dashboard
