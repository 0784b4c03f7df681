// The server side of proto/client.proto (docs/formats/client-protocol.md).
#pragma once

#include "common/peer_identity.h"
#include "coordinator/core/jobs/job_table.h"

namespace lockstep::coordinator {

/// Opens sessions, authorizes their requests, and holds the requests that wait for a job.
class ClientService {
 public:
  ClientService(CoreContext& context, JobTable& jobs) : context_(context), jobs_(jobs) {}

  /// Loads the key of the dashboard's access tokens, or stores CoordinatorOptions::initial_token_key if
  /// there is none or the credentials were replaced.
  Status load_token_key(const RecordSnapshot& snapshot);
  const std::string& get_token_key() const { return token_key_.key(); }

  void handle_request(ConnectionId connection_id, const PeerIdentity& identity,
                      const proto::ClientRequest& request);
  void handle_connection_closed(ConnectionId connection_id);
  /// Answers the requests that wait for the jobs in CoreContext::updated_jobs, where possible.
  void answer_waiting_requests();

 private:
  using WaiterKey = std::pair<JobId, uint64_t>;

  struct Caller {
    ConnectionId connection_id;
    uint64_t request_id = 0;
  };

  struct Session {
    uint64_t session_id = 0;
    Principal principal;
    std::set<WaiterKey> waiters;
  };

  struct Waiter {
    explicit Waiter(LogicalClock& clock) : timeout(clock) {}

    Caller caller;
    proto::ClientRequest request;  ///< GetJob or GetLogs.
    ScheduledCall timeout;
  };

  /// Each of these sends the response, now or later, unless it returns an error.
  Status open_session(Caller caller, const PeerIdentity& identity, const proto::OpenSession& request);
  Status dispatch_request(Caller caller, const proto::ClientRequest& request);
  /// Drops the request if its connection closes before the datasets are paged in.
  void execute_when_resident(Caller caller, std::vector<std::string> dataset_names,
                             std::function<Status(const Session&)> execute_request);
  Status submit_job(Caller caller, const Session& session, const proto::SubmitJob& request);
  Status cancel_job(Caller caller, const Session& session, JobId job_id);
  Status delete_job_output(Caller caller, const Session& session, JobId job_id);
  Status get_output(Caller caller, const Session& session, const proto::GetOutput& request);
  Status wait_for_job(Caller caller, Session& session, const proto::ClientRequest& request);

  proto::ClusterInfo describe_cluster(const Principal& principal) const;
  /// Returns whether it has answered, which it always does if `has_timed_out`.
  bool answer_if_ready(Caller caller, const proto::ClientRequest& request, bool has_timed_out);
  void poll_waiter(WaiterKey key, bool has_timed_out);
  void send_response(Caller caller, proto::ClientResponse response);
  void send_error(Caller caller, const Status& error);

  CoreContext& context_;
  JobTable& jobs_;
  std::unordered_map<ConnectionId, Session> sessions_;
  std::map<WaiterKey, Waiter> waiters_;
  uint64_t waiter_count_ = 0;
  proto::TokenKeyRecord token_key_;
};

}  // namespace lockstep::coordinator
