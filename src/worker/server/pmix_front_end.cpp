#include "worker/server/pmix_front_end.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include "cluster/subprocess.h"
#include "worker/server/process_setup.h"
#include "worker/server/worker_directory.h"

namespace lockstep {
namespace {

constexpr Duration kServerInspectionInterval = std::chrono::seconds(4);

Environment make_server_environment() {
  Environment environment = get_inherited_environment();
  // A client that is killed while it holds the lock of a shared-memory store deadlocks the server.
  environment["PMIX_MCA_gds"] = "hash";
  // The server passes no topology to its clients, and discovering one is most of its start time.
  environment["HWLOC_SYNTHETIC"] = "pu:1";
  environment["HWLOC_PLUGINS_PATH"] = "/dev/null";
  return environment;
}

}  // namespace

PmixFrontEnd::PmixFrontEnd(const RankLaunch& launch, std::string namespace_name)
    : launch_(launch),
      namespace_name_(std::move(namespace_name)),
      temporary_directory_(launch.context.configuration.data_directory / kAttemptDirectoryName /
                           namespace_name_),
      clients_(launch.ranks.size()) {}

PmixFrontEnd::~PmixFrontEnd() {
  if (!server_) return;
  server_.reset();
  launch_.context.storage.run_on_disk_thread([directory = temporary_directory_] {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  });
}

Status PmixFrontEnd::open_port(Callback on_connection) {
  listener_.reset(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size_bytes = sizeof(address);
  if (!listener_.is_valid() ||
      bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0 ||
      getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &address_size_bytes) != 0) {
    return make_errno_error("listen for PMIx clients");
  }
  port_ = ntohs(address.sin_port);
  listener_watcher_.emplace(launch_.context.loop, listener_.get());
  listener_watcher_->watch_readable([this, on_connection = std::move(on_connection)] {
    listener_watcher_->watch_readable(nullptr);
    on_connection();
  });
  return {};
}

Environment PmixFrontEnd::make_client_environment() const {
  // PMIx_server_setup_fork sets the same variables, but only in a running server. Without PMIX_VERSION,
  // a client assumes the version in the name of the URI that it selects.
  const uint32_t node_index = launch_.machine.topology().node_index();
  Environment environment{{"PMIX_NAMESPACE", namespace_name_},
                          {"PMIX_HOSTNAME", fmt::format("node{}", node_index)},
                          {"PMIX_GDS_MODULE", "hash"},
                          {"PMIX_SECURITY_MODE", "native"},
                          {"PMIX_BFROP_BUFFER_TYPE", "PMIX_BFROP_BUFFER_NON_DESC"},
                          {"PMIX_SERVER_TMPDIR", temporary_directory_},
                          {"PMIX_SYSTEM_TMPDIR", temporary_directory_}};
  const std::string uri =
      fmt::format("{}.{};tcp4://127.0.0.1:{}", get_server_namespace_name(), node_index, port_);
  for (const char* protocol_version : {"2", "21", "3", "4", "41"})
    environment[fmt::format("PMIX_SERVER_URI{}", protocol_version)] = uri;
  return environment;
}

Status PmixFrontEnd::start_server() {
  ProcessAssignment assignment =
      make_gang_assignment(launch_.machine, launch_.machine.topology().first_local_rank(), "the PMIx server");
  assignment.on_message = [](auto&&...) {};
  assignment.on_exit = [this](ProcessExit exit) {
    proto::Failure failure = server_->make_exit_failure(exit);
    failure.set_is_user_failure(false);
    // No rank has reached the server yet, so the failure counts against this worker, whose disk may be full.
    if (!is_server_ready_) failure.clear_process_index();
    launch_.machine.handle_failure(std::move(failure));
  };
  server_.emplace(launch_.context, std::move(assignment), kServerInspectionInterval);

  LOCKSTEP_ASSIGN_OR_RETURN(const std::filesystem::path executable,
                            locate_executable("lockstep-pmix-server"));
  LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair sockets, create_socket_pair());
  // At the worker's priority, the servers of a large gang would delay the heartbeats of their host's workers.
  const ProcessImage image{.arguments = {executable},
                           .working_directories = {"/"},
                           .nice_increment = launch_.image.nice_increment};
  LOCKSTEP_RETURN_IF_ERROR(server_->fork_process(image, std::move(sockets.child_end)));
  connection_ = Connection::create(launch_.context.loop, std::move(sockets.parent_end),
                                   {.on_frame = std::bind_front(&PmixFrontEnd::handle_event, this)});
  LOCKSTEP_RETURN_IF_ERROR(send_setup());
  return server_->execute_program(make_server_environment());
}

Status PmixFrontEnd::send_setup() {
  proto::PmixCommand command;
  proto::PmixSetup& setup = *command.mutable_setup();
  setup.set_namespace_name(namespace_name_);
  setup.set_node_index(launch_.machine.topology().node_index());
  for (const proto::GangNode& node : launch_.machine.launch().nodes())
    setup.add_node_rank_counts(node.rank_count());
  setup.set_temporary_directory(temporary_directory_);
  setup.set_server_namespace_name(get_server_namespace_name());
  std::vector<FileDescriptor> descriptors;
  LOCKSTEP_ASSIGN_OR_RETURN(descriptors.emplace_back(), listener_.duplicate());
  connection_->send(command.SerializeAsString(), std::move(descriptors));
  return {};
}

void PmixFrontEnd::handle_event(const Frame& frame) {
  proto::PmixEvent event;
  if (!launch_.machine.is_active() || !event.ParseFromString(frame.bytes)) return;
  is_server_ready_ = true;  // The first event has only this meaning.
  if (event.has_fence_data()) {
    queued_fence_data_.push_back(std::move(*event.mutable_fence_data()));
    return start_next_fence();
  }
  const uint32_t local_rank = event.rank() - launch_.machine.topology().first_local_rank();
  if (local_rank >= clients_.size()) return;
  if (event.has_connected()) {
    handle_connected(local_rank);
  } else if (event.has_finalized()) {
    clients_[local_rank].is_initialized = false;
    proto::PmixCommand command;
    command.set_completes_finalization(true);
    connection_->send(command.SerializeAsString());
  } else if (event.has_abort()) {
    launch_.ranks[local_rank].fail_rank(make_error(ErrorCode::kInternal,
                                                   "rank {} called MPI_Abort with status {}", event.rank(),
                                                   event.abort().exit_status()));
  }
}

void PmixFrontEnd::handle_connected(uint32_t local_rank) {
  Client& client = clients_[local_rank];
  client.is_initialized = true;
  if (std::exchange(client.has_connected, true)) return;
  // libpmix reports a fence only when all local ranks have entered it. This additional fence, for which no
  // rank waits, lets the stall diagnosis name a rank that never calls MPI_Init.
  launch_.ranks[local_rank].enter_fence({}, [this, local_rank] {
    if (local_rank + 1 == clients_.size()) complete_fence();
  });
}

void PmixFrontEnd::start_next_fence() {
  if (is_fence_active_ || queued_fence_data_.empty()) return;
  is_fence_active_ = true;
  ++fence_count_;
  KeyValues entries;
  entries.Add()->set_key(make_fence_key(launch_.machine.topology().node_index()));
  entries[0].set_value(std::move(queued_fence_data_.front()));
  queued_fence_data_.pop_front();
  // The last rank's fence completes last, so all ranks can then enter the next one.
  for (size_t local_rank = 0; local_rank + 1 < clients_.size(); ++local_rank)
    launch_.ranks[local_rank].enter_fence({}, [] {});
  launch_.ranks.back().enter_fence(entries, [this] { complete_fence(); });
}

void PmixFrontEnd::complete_fence() {
  if (fence_count_ > 0) {
    proto::PmixCommand command;
    std::string& data = *command.mutable_fence_data();
    for (uint32_t node_index = 0; node_index < launch_.machine.topology().node_count(); ++node_index) {
      data += launch_.machine.find_value(make_fence_key(node_index)).value_or("");
    }
    connection_->send(command.SerializeAsString());
  }
  is_fence_active_ = false;
  start_next_fence();
}

std::string PmixFrontEnd::make_fence_key(uint32_t node_index) const {
  return fmt::format("lockstep.pmix.{}.{}", fence_count_, node_index);
}

}  // namespace lockstep
