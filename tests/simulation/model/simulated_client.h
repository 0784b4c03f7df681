// A client session that follows the leader and repeats its unanswered requests.
#pragma once

#include "proto/client.pb.h"
#include "proto/storage_control.pb.h"
#include "simulation/model/world.h"

namespace lockstep::simulation {

class SimulatedClient {
 public:
  using ResponseHandler = std::function<void(const proto::ClientResponse&)>;
  using CatalogResponseHandler = std::function<void(const storage::wire::CatalogResponse&)>;

  SimulatedClient(World& world, std::string user);

  void send_request(proto::ClientRequest request, ResponseHandler handle_response);
  void send_catalog_request(const storage::wire::CatalogRequest& request,
                            CatalogResponseHandler handle_response);

 private:
  struct PendingRequest {
    std::string frame;
    ResponseHandler handle_response;
  };

  void schedule_reconnection();
  void open_session();
  void check_connection();
  void handle_frame(const std::string& frame);

  World& world_;
  std::string user_;
  uint64_t session_id_;
  Lifetime connection_lifetime_;
  std::unique_ptr<Socket> socket_;
  bool is_session_open_ = false;
  size_t coordinator_index_ = 0;
  TimePoint last_response_time_;
  uint64_t request_count_ = 0;
  std::map<uint64_t, PendingRequest> pending_requests_;
};

}  // namespace lockstep::simulation
