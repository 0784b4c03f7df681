// Runs the controller and the gateways' logic against a simulated detector and cluster, with seeded faults.
#include <gtest/gtest.h>

#include "ptycho/control/controller.h"
#include "ptycho/control/record_encoding.h"
#include "ptycho_pipeline/simulated_gateway.h"

namespace lockstep::ptycho {
namespace {

using Kind = RecordSummary::Kind;

constexpr double kStartTime = 1000;

/// Counts rare situations, to show that the faults reach them.
using Coverage = std::map<std::string, uint64_t>;

class PipelineSimulation {
 public:
  explicit PipelineSimulation(uint64_t seed) : random_(seed), has_full_disks_(seed % 10 == 0) {
    cluster_.has_defective_node = seed % 10 == 1;
    options_.socket_count = draw_chance(0.5) ? 1 : 3;
    options_.subscribes = draw_chance(0.3);
    for (uint32_t index = 0; index < 2 * options_.socket_count; ++index)
      nodes_.push_back(
          {{index + 1, index / 2, index % 2 == 1 && !options_.subscribes, draw_number(-0.3, 0.3)}});
    schedule_series();
  }

  void run_until_stopped() {
    const double last_message_time = schedule_.back().message.summary.arrival_time;
    for (; !cluster_.record.has_stopped; now_ += kTickSeconds) {
      ASSERT_LT(now_, last_message_time + 600)
          << "the pipeline did not stop: " << encode_control_record(cluster_.record);
      if (now_ < last_message_time && now_ > kStartTime + 1 && has_faults_ && draw_chance(0.015))
        inject_fault();
      cluster_.are_disks_full = has_full_disks_ && now_ < last_message_time;
      cluster_.is_stopping |=
          now_ > last_message_time + 5 && (!has_full_disks_ || cluster_.record.active_scan_names.empty());
      send_messages();
      advance_gateways();
      if (now_ >= outage_end_time_) advance_controller();
    }
  }

  void check_scans(Coverage& coverage) const {
    std::set<FrameKey> captured_frames;
    for (const Node& node : nodes_) {
      EXPECT_TRUE(node.gateway.is_spool_empty());
      captured_frames.insert(node.gateway.get_captured_frames().begin(),
                             node.gateway.get_captured_frames().end());
    }
    std::set<FrameKey> stored_frames;
    std::map<uint64_t, std::string> scan_names;
    for (const auto& [name, first_version] : cluster_.streams) {
      if (name.find("/version-") != std::string::npos) continue;
      const ScanStatus status = cluster_.read_status(name);
      const SimulatedStream& stream = cluster_.streams.at(status.get_stream_name());
      for (const auto& [id, frame] : stream.frames) {
        stored_frames.insert(frame);
        ASSERT_EQ(frame.first, stream.frames.begin()->second.first) << name << " mixes two series";
        ASSERT_EQ(scan_names.try_emplace(frame.first, name).first->second, name) << "a series is split";
      }
      EXPECT_TRUE(status.is_finished()) << name;
      EXPECT_FALSE(status.is_provisional) << name;
      EXPECT_TRUE(stream.is_solved || stream.frames.empty() || !status.has_metadata) << name;
      EXPECT_TRUE(has_stalls_ || first_version.was_provisional ||
                  count_frames(first_version) == count_frames(stream))
          << name << " lacked frames without being provisional";
      EXPECT_TRUE(has_faults_ || (status.version == 1 && !stream.was_provisional &&
                                  stream.frames.size() == count_frames(stream)))
          << name;
      EXPECT_TRUE(!stream.is_solved || cluster_.result_files.at(name).size() == 1)
          << name << " has several result files";
      EXPECT_TRUE(!cluster_.has_defective_node || !stream.is_solved || status.retry_count == 1) << name;
      coverage[cluster_.has_defective_node ? "defective node" : "retried job"] += status.retry_count > 0;
      coverage["later version"] += status.version > 1;
      coverage["provisional"] += first_version.was_provisional;
      coverage["repeated identifier"] += name.find('_') != std::string::npos;
      coverage["takeover"] += !options_.subscribes && status.sources.size() > options_.socket_count;
      coverage["lost start"] += !status.has_metadata;
    }
    check_previous_scans(scan_names);
    EXPECT_TRUE(stored_frames == captured_frames)
        << stored_frames.size() << " of " << captured_frames.size() << " frames are stored";
  }

 private:
  struct Node {
    SimulatedGateway gateway;
    double restart_time = 0;
    double cut_end_time = 0;
    double stall_end_time = 0;
  };

  struct ScheduledMessage {
    uint32_t socket_index;
    SimulatedMessage message;
  };

  struct RunningOperation {
    Operation operation;
    std::optional<Outcome> outcome;
  };

  /// `scan_names` has the scans with frames, by the ordinal of their series.
  void check_previous_scans(const std::map<uint64_t, std::string>& scan_names) const {
    std::string expected_name;
    for (const auto& [ordinal, name] : scan_names) {
      const ScanStatus status = cluster_.read_status(name);
      if (status.has_metadata) expected_name = name;
      if (status.has_metadata || expected_name.empty() || !scan_names.contains(ordinal - 1)) continue;
      EXPECT_EQ(status.previous_scan_name, expected_name) << name;
    }
  }

  double draw_number(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }
  bool draw_chance(double probability) { return draw_number(0, 1) < probability; }

  void schedule_series() {
    const bool is_burst = draw_chance(0.1);
    const bool has_unique_ids = draw_chance(0.5);
    double time = kStartTime + 2;
    for (uint64_t ordinal = 0, number = 1; ordinal < (is_burst ? 50u : 6u); ++ordinal, ++number) {
      if (!is_burst && draw_chance(0.15)) {
        number = 1;  // The detector restarts.
        time += 15;
      }
      const SeriesId series{number, has_unique_ids ? std::to_string(ordinal) : ""};
      const uint64_t frame_count = is_burst ? 4 : 10 + random_() % 30;
      const auto schedule_message = [&](uint32_t socket_index, Kind kind, uint64_t index) {
        schedule_.push_back(
            {socket_index,
             {{0, kind, time, series, kind == Kind::kStart ? frame_count : 0, index, index + 1},
              {ordinal, index}}});
      };
      for (uint32_t socket = 0; socket < options_.socket_count; ++socket)
        schedule_message(socket, Kind::kStart, 0);
      for (uint64_t index = 0; index < frame_count; ++index, time += is_burst ? 0.005 : 0.08) {
        if (!draw_chance(0.02))
          schedule_message(static_cast<uint32_t>(index % options_.socket_count), Kind::kData, index);
      }
      for (uint32_t socket = 0; socket < options_.socket_count; ++socket) {
        if (!draw_chance(0.1)) schedule_message(socket, Kind::kEnd, 0);
      }
      if (!is_burst) time += draw_number(0, 2);
    }
  }

  void inject_fault() {
    Node& node = nodes_[random_() % nodes_.size()];
    const double end_time = now_ + draw_number(0.1, 12);
    switch (random_() % 5) {
      case 0:
        node.gateway.restart_process();
        node.restart_time = draw_chance(0.5) ? now_ : end_time;
        break;
      case 1:
        node.cut_end_time = end_time;
        break;
      case 2:
        outage_end_time_ = end_time;
        break;
      case 3:
        controller_.reset();
        operations_.clear();
        break;
      default:
        if (has_stalls_) node.stall_end_time = now_ + 3;
    }
  }

  void send_messages() {
    for (; !schedule_.empty() && schedule_.front().message.summary.arrival_time <= now_;
         schedule_.pop_front()) {
      const auto& [socket_index, message] = schedule_.front();
      const uint64_t first_index = random_();
      for (uint64_t offset = 0; offset < 2; ++offset) {
        Node& node = nodes_[size_t{2} * socket_index + (first_index + offset) % 2];
        if (!node.gateway.is_connected()) continue;
        node.gateway.send_message(message, std::max(node.stall_end_time, now_ + draw_number(0, 0.1)));
        if (!options_.subscribes) break;
      }
    }
  }

  void advance_gateways() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      Node& node = nodes_[index];
      if (now_ < node.restart_time) continue;
      const Node& primary = nodes_[index - index % 2];
      const bool hears_primary =
          primary.gateway.is_connected() && now_ >= std::max(node.cut_end_time, primary.cut_end_time);
      const bool reaches_cluster = now_ >= std::max(node.cut_end_time, outage_end_time_);
      node.gateway.capture_messages(hears_primary, reaches_cluster && cluster_.is_stopping, now_);
      if (reaches_cluster) node.gateway.forward_records(cluster_, random_, now_);
    }
  }

  void start_operations(std::vector<Operation> operations) {
    for (Operation& operation : operations) operations_.push_back({std::move(operation)});
  }

  void advance_controller() {
    if (!controller_)
      controller_.emplace(options_,
                          *decode_control_record<ControllerRecord>(encode_control_record(cluster_.record)));
    if (draw_chance(0.7))
      start_operations(controller_->handle_reports(cluster_.reports, cluster_.is_stopping, now_));
    for (RunningOperation& running : std::exchange(operations_, {})) {
      const Outcome timeout{Status(ErrorCode::kDeadlineExceeded, "simulated timeout")};
      if (!running.outcome && draw_chance(0.7))
        running.outcome = draw_chance(0.02) ? timeout : cluster_.run_operation(running.operation);
      if (running.outcome && draw_chance(0.7)) {
        start_operations(controller_->handle_outcome(running.operation,
                                                     draw_chance(0.02) ? timeout : *running.outcome, now_));
      } else {
        operations_.push_back(std::move(running));
      }
    }
  }

  static size_t count_frames(const SimulatedStream& stream) {
    std::set<FrameKey> frames;
    for (const auto& [id, frame] : stream.frames) frames.insert(frame);
    return frames.size();
  }

  std::mt19937_64 random_;
  const bool has_full_disks_;  ///< Every job fails until the last series has been sent.
  const bool has_faults_ = draw_chance(0.9);
  const bool has_stalls_ = has_faults_ && draw_chance(0.3);  ///< A connection may exceed kTransitSeconds.
  ControllerOptions options_{.pipeline_name = kSimulatedPipelineName};
  double now_ = kStartTime;
  double outage_end_time_ = 0;
  std::deque<ScheduledMessage> schedule_;
  std::vector<Node> nodes_;
  SimulatedCluster cluster_;
  std::optional<Controller> controller_;
  std::vector<RunningOperation> operations_;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(PipelineSimulationTest, EveryCapturedFrameEndsInExactlyOneScan) {
  const uint64_t first_seed = get_environment_number("LOCKSTEP_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_environment_number("LOCKSTEP_SEED_COUNT", 300);
  Coverage coverage;
  for (uint64_t seed = first_seed; seed < end_seed; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    PipelineSimulation simulation(seed);
    simulation.run_until_stopped();
    simulation.check_scans(coverage);
  }
  for (const auto& [situation, scan_count] : coverage) {
    fmt::print("{}: {} scans\n", situation, scan_count);
    EXPECT_GT(scan_count, 0u) << situation;
  }
}

}  // namespace
}  // namespace lockstep::ptycho
