// One coordinator process: the production LeaderElection and CoordinatorCore with a simulated driver.
#pragma once

#include "coordinator/core/coordinator_core.h"
#include "metadata/leader_election.h"
#include "simulation/model/world.h"

namespace lockstep::simulation {

/// Destruction is a crash. A client's hello is its user name, and a worker's is empty.
class SimulatedCoordinator {
 public:
  /// The real time spent in the core, including the parsing and serialization of messages.
  struct Load {
    Duration busy_duration{};
    Duration longest_step_duration{};
    uint64_t frame_count = 0;
    uint64_t transaction_count = 0;
  };

  SimulatedCoordinator(World& world, size_t index);
  ~SimulatedCoordinator();

  const Lifetime& get_lifetime() const { return lifetime_; }
  bool is_leading() const { return core_ != nullptr; }
  /// Returns the load since the previous call.
  Load take_load() { return std::exchange(load_, {}); }

 private:
  using ResultHandler = std::function<void(const TransactionResult&)>;

  void handle_tick();
  void execute_transaction(Transaction transaction, ResultHandler handle_result);
  void handle_election_result(const TransactionResult& result);
  void load_core(const MetadataSnapshot& snapshot);
  void stop_leading();
  void resign_leadership();
  void accept_connection(std::unique_ptr<Socket> socket, const std::string& user);
  void handle_frame(ConnectionId connection_id, const std::string& user, const std::string& frame);
  /// Runs `call` on the core, and takes the effects at the end of the current batch of events.
  void call_core(const Action& call);
  void measure_step(const Action& step);
  void apply_effects();

  World& world_;
  MachineId machine_;
  Lifetime lifetime_;
  LeaderElection election_;
  uint64_t resignation_count_ = 0;
  Duration duration_without_answer_{};  ///< From the metadata store, without the pauses of this process.
  std::optional<Revision> epoch_;
  std::unique_ptr<CoordinatorCore> core_;
  uint64_t core_generation_ = 0;  ///< Distinguishes the results that an earlier core awaited.
  bool has_scheduled_effects_ = false;
  std::map<ConnectionId, std::unique_ptr<Socket>> sockets_;
  uint64_t connection_count_ = 0;
  Load load_;
};

}  // namespace lockstep::simulation
