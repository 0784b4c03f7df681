#pragma once

#include <filesystem>

#include "proto/pmix.pb.h"
#include "worker/server/rank_launcher.h"

namespace lockstep {

/// Runs an attempt's lockstep-pmix-server, over which Open MPI wires up, and maps its fences to the gang's.
class PmixFrontEnd {
 public:
  PmixFrontEnd(const RankLaunch& launch, std::string namespace_name);
  PmixFrontEnd(const PmixFrontEnd&) = delete;
  /// Kills the server and deletes the temporary directory.
  ~PmixFrontEnd();

  /// Listens for the ranks without a server. The first connection calls `on_connection`, and waits for
  /// start_server.
  Status open_port(Callback on_connection);
  /// Returns the variables with which a client finds the port, except PMIX_RANK.
  Environment make_client_environment() const;
  Status start_server();
  const std::filesystem::path& temporary_directory() const { return temporary_directory_; }
  /// Whether the rank has connected and has not finalized.
  bool is_initialized(uint32_t local_rank) const { return clients_[local_rank].is_initialized; }

 private:
  struct Client {
    bool has_connected = false;
    bool is_initialized = false;
  };

  std::string get_server_namespace_name() const { return namespace_name_ + "-servers"; }
  Status send_setup();
  void handle_event(const Frame& frame);
  void handle_connected(uint32_t local_rank);
  void start_next_fence();
  void complete_fence();
  std::string make_fence_key(uint32_t node_index) const;

  const RankLaunch& launch_;
  std::string namespace_name_;
  std::filesystem::path temporary_directory_;
  FileDescriptor listener_;
  std::optional<DescriptorWatcher> listener_watcher_;
  uint16_t port_ = 0;
  bool is_server_ready_ = false;
  std::optional<UserProcess> server_;
  std::unique_ptr<Connection> connection_;
  std::vector<Client> clients_;
  std::deque<std::string> queued_fence_data_;
  bool is_fence_active_ = true;  ///< The first fence is the one that ranks enter by connecting.
  uint64_t fence_count_ = 0;
};

}  // namespace lockstep
