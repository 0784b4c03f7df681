// One worker process: the production WorkerMachine with simulated tasks, ranks, sockets and disk.
#pragma once

#include <list>

#include "simulation/model/simulated_block_store.h"
#include "simulation/model/simulated_gang_node.h"
#include "worker/core/worker_machine.h"

namespace lockstep::simulation {

/// Destruction is a crash.
class SimulatedWorker final : private WorkerHost {
 public:
  SimulatedWorker(World& world, WorkerId worker_id, Disk& disk);
  ~SimulatedWorker() override;

  const Lifetime& get_lifetime() const { return lifetime_; }
  const SimulatedGangNode::Registry& get_gang_nodes() const { return gang_nodes_; }
  bool is_idle() const { return machine_.is_registered() && gang_nodes_.empty() && tasks_.empty(); }
  /// Crashes one task, if there is any.
  void crash_task();

 private:
  /// A peer's connection that precedes the launch of its attempt on this worker.
  struct EarlyConnection {
    proto::GangHello hello;
    std::unique_ptr<Socket> socket;
    std::vector<std::string> frames;
  };

  struct Task {
    Lifetime lifetime;
    PendingOperation transfer;
  };

  void connect_to_coordinator(size_t coordinator_index, Duration delay) override;
  void send_to_coordinator(const proto::WorkerMessage& message) override;
  void send_datagram_to_coordinator(size_t coordinator_index, const proto::Datagram& datagram) override;
  void measure_throughput(std::vector<proto::WorkerAddress> peers) override;
  void measure_machine() override;
  void handle_registration_changed(bool is_registered) override;
  void handle_storage_command(const proto::StorageCommand& command) override;
  void persist_write_position(const proto::WritePosition& position) override {
    disk_.write_position = position;
  }
  std::unique_ptr<GangHost> create_gang_host(GangMachine& gang) override;
  void start_task(proto::LaunchTask launch, std::shared_ptr<const proto::DefineStage> definition) override;
  void kill_task(AttemptId attempt_id) override;
  void release_job(JobId) override {}

  WorkerMachineOptions make_machine_options() const;
  void schedule_tick();
  void send_datagram_to_worker(const proto::WorkerAddress& address, const proto::Datagram& datagram) override;
  uint32_t count_received_bytes() override;
  std::set<WorkerId> find_signs_of_life(const proto::SilenceQuery& query) override;
  void send_storage_report(const storage::wire::WorkerStorageReport& report);
  void accept_peer(std::unique_ptr<Socket> socket, const std::string& hello);
  void route_early_connections();
  void read_task_input(const proto::LaunchTask& launch, const proto::Stage& stage);
  void write_task_output(const proto::LaunchTask& launch, const proto::Stage& stage,
                         const std::vector<Sections>& inputs);
  void fail_task(AttemptId attempt_id, proto::Failure failure);
  void finish_task(AttemptId attempt_id, proto::TaskFinished outcome);

  World& world_;
  WorkerId worker_id_;
  Disk& disk_;
  Lifetime lifetime_;
  SimulatedBlockStore store_;
  LinkMonitor link_monitor_;
  SimulatedTransfers transfers_;
  std::unique_ptr<Socket> coordinator_socket_;
  Lifetime connection_attempt_;
  std::list<EarlyConnection> early_connections_;
  std::map<AttemptId, Task> tasks_;
  SimulatedGangNode::Registry gang_nodes_;
  std::map<std::pair<uint64_t, uint32_t>, RetainedStage> retained_stages_;  ///< By job ID and stage index.
  uint32_t received_size_bytes_ = 0;
  WorkerMachine machine_;
};

}  // namespace lockstep::simulation
