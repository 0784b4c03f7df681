// A gateway with the real forwarding and takeover logic, and a spool in memory.
#pragma once

#include <deque>
#include <random>

#include "ptycho/control/capture_policy.h"
#include "ptycho/control/part_table.h"
#include "ptycho/control/query_responder.h"
#include "ptycho_pipeline/simulated_cluster.h"

namespace lockstep::ptycho {

inline constexpr double kTickSeconds = 0.05;

struct SimulatedMessage {
  RecordSummary summary;
  FrameKey frame;
};

class SimulatedGateway {
 public:
  SimulatedGateway(GatewayId id, uint32_t socket_index, bool is_standby, double clock_offset)
      : id_(id),
        socket_index_(socket_index),
        is_standby_(is_standby),
        clock_offset_(clock_offset),
        policy_(is_standby) {}

  bool is_connected() const { return is_connected_; }
  bool is_spool_empty() const { return spool_.empty(); }
  const std::set<FrameKey>& get_captured_frames() const { return captured_frames_; }

  /// The connection keeps the order of its messages.
  void send_message(SimulatedMessage message, double arrival_time);
  /// Loses the connection's messages and all state but the spool.
  void restart_process();
  void capture_messages(bool has_heard_primary, bool must_stop, double now);
  /// Performs each step with the cluster only with some probability, which reorders them.
  void forward_records(SimulatedCluster& cluster, std::mt19937_64& random, double now);

 private:
  void upload_part(const Part& part, SimulatedCluster& cluster, std::mt19937_64& random);
  void publish_report(SimulatedCluster& cluster, double now);

  GatewayId id_;
  uint32_t socket_index_;
  bool is_standby_;
  double clock_offset_;
  std::map<uint64_t, SimulatedMessage> spool_;
  uint64_t next_sequence_number_ = 0;
  std::set<FrameKey> captured_frames_;

  CapturePolicy policy_;
  bool is_connected_ = false;
  bool is_leaving_ = false;
  std::deque<SimulatedMessage> connection_;
  std::optional<PartTable> table_;
  QueryResponder query_responder_;
  GatewayReport published_;
  double publication_time_ = 0;
};

}  // namespace lockstep::ptycho
