#include "coordinator/server/coordinator_server.h"

#include <sys/resource.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "common/allocator.h"
#include "common/log.h"
#include "common/random.h"
#include "common/signal_file.h"
#include "coordinator/server/coordinator_directory.h"
#include "coordinator/server/core_driver.h"
#include "coordinator/server/election_driver.h"
#include "coordinator/server/reachability_monitor.h"
#include "dashboard/dashboard_server.h"
#include "metadata/etcd_store.h"
#include "net/datagram_socket.h"
#include "net/tcp.h"
#include "utilities/unix_time.h"

namespace lockstep {
namespace coordinator {
namespace {

constexpr Duration kDriverInfoInterval = std::chrono::milliseconds(50);
/// After an election all workers connect at once. Their handshakes must not delay the next heartbeat in etcd,
/// or another election follows (journal/decisions/overload-collapse.md).
constexpr int kHandshakesPerTurn = 4;
constexpr size_t kTokenKeySizeBytes = 32;

void add_process_metrics(proto::ClusterInfo& info) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  auto& metrics = *info.mutable_metrics();
  metrics["process_cpu_seconds_total"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  metrics["process_max_resident_memory_bytes"] = static_cast<double>(usage.ru_maxrss) * 1024;
}

proto::CoordinatorInfo make_coordinator_info(const CoordinatorConfiguration& configuration) {
  proto::CoordinatorInfo info;
  info.set_address(configuration.advertised_endpoint.to_string());
  info.set_pid(getpid());
  if (const auto& dashboard = configuration.dashboard_endpoint) {
    const Endpoint advertised{
        is_wildcard_address(dashboard->host) ? configuration.advertised_endpoint.host : dashboard->host,
        dashboard->port};
    info.set_dashboard_address(advertised.to_string());
  }
  return info;
}

class CoordinatorServer {
 public:
  CoordinatorServer(const CoordinatorConfiguration& configuration, EventLoop& loop, TlsContext tls_context,
                    MetadataStore& store)
      : configuration_(configuration),
        loop_(loop),
        driver_(loop, std::move(tls_context), store,
                std::bind_front(&CoordinatorServer::handle_core_stopped, this)),
        directory_(loop, store, make_coordinator_info(configuration)),
        election_(loop, store, configuration.advertised_endpoint.to_string(),
                  {.on_elected = std::bind_front(&CoordinatorServer::load_core, this),
                   .on_deposed = std::bind_front(&CoordinatorServer::stop_leading, this)}),
        reachability_(loop, store, directory_,
                      {.get_core = [this] { return driver_.get_core(); },
                       .send_datagram = std::bind_front(&CoordinatorServer::send_datagram, this),
                       .on_standby_preferable = std::bind_front(&ElectionDriver::resign, &election_,
                                                                "more workers reach a standby")}),
        driver_info_timer_(loop) {}

  /// Returns when the loop is stopped.
  Status serve() {
    const auto accept_connection = [this](FileDescriptor socket) {
      if (has_peer_closed(socket)) return;  // It has waited too long, so its handshake would be wasted.
      limit_retransmission_delay(socket);
      driver_.accept_connection(std::move(socket));
    };
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto listener,
        TcpListener::listen(loop_, configuration_.listen_endpoint, accept_connection, kHandshakesPerTurn));
    const auto handle_datagram = [this](const proto::Datagram& datagram) {
      return driver_.get_core() == nullptr ? reachability_.handle_datagram(datagram)
                                           : driver_.get_core()->handle_datagram(datagram, Clock::now());
    };
    LOCKSTEP_ASSIGN_OR_RETURN(probe_socket_, DatagramSocket::open(loop_, configuration_.listen_endpoint,
                                                                  configuration_.data_key, handle_datagram));
    if (const auto& endpoint = configuration_.dashboard_endpoint) {
      LOCKSTEP_ASSIGN_OR_RETURN(dashboard_, dashboard::DashboardServer::start(loop_, *endpoint));
    }
    driver_info_timer_.start_periodic(kDriverInfoInterval, [this] { update_driver_info(); });
    log_info("coordinator started: address={}", configuration_.listen_endpoint.to_string());
    loop_.run();
    return exit_status_;
  }

 private:
  using LoadResult = Result<std::unique_ptr<CoordinatorCore>>;

  /// Loading many records takes longer than a standby waits for a heartbeat, so it has its own thread.
  void load_core(Revision epoch, MetadataSnapshot snapshot) {
    const auto get_confirmation_age = [this] { return Clock::now() - election_.get_confirmation_time(); };
    const CoordinatorOptions options{.epoch = epoch,
                                     .seed = generate_random_id(),
                                     .unix_time_seconds = get_unix_time(),
                                     .replication_factor = configuration_.replication_factor,
                                     .stream_replication_factor = configuration_.stream_replication_factor,
                                     .resident_dataset_count = configuration_.resident_dataset_count,
                                     .resident_dataset_duration = configuration_.resident_dataset_duration,
                                     .data_key = configuration_.data_key,
                                     .initial_token_key = generate_random_bytes(kTokenKeySizeBytes),
                                     .dashboard_token_lifetime = configuration_.dashboard_token_lifetime,
                                     .timeouts = configuration_.timeouts,
                                     .get_confirmation_age = get_confirmation_age};
    loading_epoch_ = epoch;
    loading_thread_ = std::jthread([this, options, now = Clock::now(), snapshot = std::move(snapshot)] {
      auto core = std::make_shared<LoadResult>(CoordinatorCore::load(options, snapshot, now));
      loop_.post([this, core, epoch = options.epoch, record_count = snapshot.entries.size()] {
        if (loading_epoch_ == epoch) start_leading(epoch, record_count, std::move(*core));
      });
    });
  }

  void start_leading(Revision epoch, size_t record_count, LoadResult core) {
    if (!core.ok()) {
      exit_with(core.status());
      return;
    }
    log_info("leadership acquired: epoch={} record_count={}", epoch, record_count);
    if (dashboard_) dashboard_->serve_as_leader((*core)->get_view(), (*core)->get_token_key());
    driver_.start_core(std::move(*core));
    update_driver_info();
  }

  void stop_leading(std::string_view reason) {
    log_warning("leadership lost: reason={:?}", reason);
    loading_epoch_.reset();
    if (dashboard_) dashboard_->serve_as_standby("");
    driver_.stop_core();
  }

  void handle_core_stopped(const Status& reason) {
    election_.resign(reason.message());
    if (reason.code() != ErrorCode::kUnavailable) exit_with(reason);
  }

  void update_driver_info() {
    if (driver_.get_core() == nullptr) {
      if (dashboard_)
        dashboard_->serve_as_standby(directory_.find_dashboard_address(election_.get_leader_name()));
      return;
    }
    proto::ClusterInfo info;
    directory_.describe_coordinators(info);
    add_process_metrics(info);
    driver_.get_step_meter().add_metrics(info);
    driver_.get_core()->set_driver_info(std::move(info));
  }

  void send_datagram(const proto::WorkerAddress& address, const proto::Datagram& datagram) {
    probe_socket_->send_datagram({address.host(), static_cast<uint16_t>(address.gang_port())}, datagram);
  }

  void exit_with(Status status) {
    exit_status_ = std::move(status);
    loop_.stop();
  }

  const CoordinatorConfiguration& configuration_;
  EventLoop& loop_;
  CoreDriver driver_;
  CoordinatorDirectory directory_;
  ElectionDriver election_;
  std::unique_ptr<dashboard::DashboardServer> dashboard_;
  std::unique_ptr<DatagramSocket> probe_socket_;
  ReachabilityMonitor reachability_;
  Timer driver_info_timer_;
  Status exit_status_;
  std::optional<Revision> loading_epoch_;
  std::jthread loading_thread_;
};

}  // namespace
}  // namespace coordinator

EtcdOptions make_etcd_options(const CoordinatorConfiguration& configuration) {
  EtcdOptions options{.authority_file = configuration.etcd_credentials.ca_file,
                      .certificate_file = configuration.etcd_credentials.certificate_file,
                      .key_file = configuration.etcd_credentials.private_key_file};
  for (const Endpoint& endpoint : configuration.etcd_endpoints)
    options.endpoints.push_back({endpoint.host, endpoint.port});
  return options;
}

Status run_coordinator(const CoordinatorConfiguration& configuration) {
  std::signal(SIGPIPE, SIG_IGN);
  disable_deferred_coalescing();
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor signals, create_signal_file({SIGTERM, SIGINT}));
  LOCKSTEP_ASSIGN_OR_RETURN(TlsContext tls_context, TlsContext::load(configuration.credentials));
  EventLoop loop;
  DescriptorWatcher signal_watcher(loop, signals.get());
  signal_watcher.watch_readable([&] {
    signalfd_siginfo signal_info{};
    if (read(signals.get(), &signal_info, sizeof(signal_info)) > 0) loop.stop();
  });
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, open_etcd_store(make_etcd_options(configuration),
                                                              std::bind_front(&EventLoop::post, &loop)));
  return coordinator::CoordinatorServer(configuration, loop, std::move(tls_context), *store).serve();
}

}  // namespace lockstep
