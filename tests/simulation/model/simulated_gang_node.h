// The ranks and peer connections of one production GangMachine.
#pragma once

#include "simulation/model/simulated_batch_reader.h"
#include "simulation/model/simulated_retained_buffer.h"

namespace lockstep::simulation {

/// The ranks read the whole input, wait for their slots and run get_round_count rounds. Each round is a fence
/// in which every rank publishes its attempt, round and state. Checkpoints commit while the next rounds run.
class SimulatedGangNode final : public GangHost {
 public:
  using Registry = std::map<AttemptId, SimulatedGangNode*>;
  using EventSender = std::function<void(proto::WorkerEvent)>;

  /// The node is in `registry` while it exists.
  SimulatedGangNode(World& world, WorkerId worker_id, const Lifetime& process, GangMachine& machine,
                    Registry& registry, SimulatedTransfers& transfers, RetainedStage& retained_stage,
                    EventSender send_event);
  ~SimulatedGangNode() override;

  void attach_peer(uint32_t node_index, std::unique_ptr<Socket> socket);
  void crash_rank();
  bool is_running() const { return machine_.state() == GangMachine::State::kRunning; }
  /// Delivers the next fence result from the parent, as it would be in another attempt.
  void deliver_foreign_message();

  void send_to_peer(uint32_t node_index, const proto::PeerMessage& message) override;
  std::optional<uint32_t> find_stalled_connection(Duration, Duration) override { return std::nullopt; }
  void launch_ranks() override;
  void start_ranks(proto::GangData data) override;
  void handle_input_changed() override;
  void complete_fence() override;
  void store_blocks(bool is_output) override;
  void acknowledge_checkpoint() override;
  void stop_ranks(bool is_committed) override;
  uint64_t get_progress_count(uint32_t) const override { return round_; }
  RankActivity get_rank_activity(uint32_t /*local_rank*/) const override { return {}; }
  proto::CollectiveStatus get_collective_status(uint32_t) const override { return {}; }

 private:
  struct Peer {
    std::unique_ptr<Socket> socket;
    std::vector<std::string> unsent_frames;
    bool has_connected = false;
    bool has_sent_message = false;
  };

  void schedule_step(Duration maximum_delay, Action action);
  void connect_to_peer(uint32_t node_index);
  /// `sections` has those of the inputs, followed by those of the checkpoint.
  void load_data(uint64_t restored_round, const std::vector<Sections>& sections);
  void read_next_batch();
  void add_batch(uint64_t position, Value batch);
  void start_rounds();
  /// Saves a checkpoint once the previous one is acknowledged, and then calls `on_saved`.
  void save_checkpoint(uint64_t round, Action on_saved);
  const proto::Stage& get_stage() const { return machine_.definition().stage(); }
  std::string describe_state() const;
  void enter_fence();
  void report_round(Duration busy_duration);
  void finish_round();
  void continue_after_round();
  Sections make_sections(bool is_output) const;

  World& world_;
  WorkerId worker_id_;
  Lifetime lifetime_;
  GangMachine& machine_;
  Registry& registry_;
  SimulatedTransfers& transfers_;
  RetainedStage& retained_stage_;
  EventSender send_event_;
  PendingOperation transfer_;
  AttemptId attempt_id_;
  std::map<uint32_t, Peer> peers_;

  std::optional<SimulatedRetainedBuffer> buffer_;
  std::optional<SimulatedBatchReader> batch_reader_;
  uint64_t restored_round_ = 0;
  bool awaits_slots_ = false;
  Value input_;
  Value state_;
  uint64_t round_ = 0;  ///< The last completed round.
  uint64_t fence_count_ = 0;
  std::optional<TimePoint> start_time_;  ///< Of user code.
  TimePoint round_start_time_;
  std::optional<std::pair<uint64_t, Value>> pending_checkpoint_;
  Action on_checkpoint_acknowledged_;
};

}  // namespace lockstep::simulation
