// Projects the efficiency of shared work from recorded machine speeds. It runs the real WorkQueue of every
// node in simulated time, with the rounds of the preset `facility`. Messages take time and CPU time, but no
// bandwidth.
#include <cmath>
#include <deque>
#include <fstream>
#include <numeric>
#include <random>
#include <sstream>

#include "lockstep/work_queue.h"
#include "ptycho/solver/input/frame_holders.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 250us;
constexpr Duration kHopDuration = 2ms;
constexpr Duration kTraceInterval = 200ms;
constexpr uint32_t kRoundCount = 300;
constexpr int kItemsPerSide = 19;  ///< Of a node's share.
constexpr uint32_t kHomeItemCount = kItemsPerSide * kItemsPerSide;
constexpr int kItemDistance = 7;  ///< In pixels, like kFrameSide.
constexpr int kFrameSide = 256;
constexpr double kItemSeconds = 0.022 / kHomeItemCount;
constexpr double kOverheadSeconds = 0.002;  ///< Of a round on a node, at full speed.
// These are assumptions, in the time of a whole node.
constexpr double kMessageSeconds = 25e-6;
constexpr double kExtraTermsSeconds = 500e-6;  ///< For received items that cannot join the node's own terms.
/// A starved machine runs at full speed until it has used this much more than its part of the CPU time.
constexpr double kBurstSeconds = 0.005;
/// A node's sum waits for the items of the nodes whose first items are within this many pixels of its own.
constexpr int kDependencyDistance = 3 * kItemsPerSide * kItemDistance + 60;
constexpr uint32_t kProbeInterval = 4;  ///< The sum of a probe round is applied before the next one.
/// Of the logarithms of a machine's speed, and of its speed in one round. Both are from timelines of 100
/// machines.
constexpr double kMachineDeviation = 0.12;
constexpr double kRoundDeviation = 0.12;
constexpr double kStarvedRoundDeviation = 0.4;  ///< Below half of the full speed. An assumption.

struct Options {
  std::vector<std::vector<double>> trace;  ///< For each machine and interval. Empty for full speed.
  int side = 20;                           ///< The nodes form a square grid.
  uint32_t seed = 0;   ///< Selects the noise, the trace's first interval and the order of its machines.
  uint32_t delay = 1;  ///< The rounds between a region sum and the first round that needs it.
  bool predicts = true;
  bool hands_off = true;
  bool has_fault = false;  ///< One machine falls to a tenth of its speed in a round from 100 to 103.
};

/// The solver's groups for a regular raster.
struct Layout {
  explicit Layout(int side)
      : home_counts(static_cast<size_t>(side * side)), dependencies(home_counts.size()) {
    const int raster_side = side * kItemsPerSide;
    std::vector<ptycho::FrameCell> cells;
    for (int index = 0; index < raster_side * raster_side; ++index)
      cells.push_back({static_cast<uint16_t>(index / raster_side * kItemDistance),
                       static_cast<uint16_t>(index % raster_side * kItemDistance)});
    const std::vector<uint32_t> read_counts(home_counts.size(), kHomeItemCount);
    const ptycho::HolderPlan plan =
        ptycho::plan_holders(cells, read_counts, std::vector<ptycho::NodeCapacity>(home_counts.size()),
                             kMaximumHolderCount, kFrameSide, kFrameSide);
    groups = plan.groups;
    homes.resize(cells.size());
    std::vector<ptycho::FrameCell> first_cells(home_counts.size());
    for (size_t index = 0; index < cells.size(); ++index) {
      const uint32_t home = homes[plan.item_ids[index]] = groups[plan.group_indices[index]].holders[0];
      if (home_counts[home]++ == 0) first_cells[home] = cells[index];
    }
    for (uint32_t node = 0; node < first_cells.size(); ++node) {
      for (uint32_t other = 0; other < first_cells.size(); ++other) {
        if (std::max(std::abs(first_cells[node].row - first_cells[other].row),
                     std::abs(first_cells[node].column - first_cells[other].column)) <= kDependencyDistance)
          dependencies[node].push_back(other);
      }
    }
  }

  std::vector<WorkGroup> groups;
  std::vector<uint32_t> homes;  ///< By item ID.
  std::vector<uint32_t> home_counts;
  std::vector<std::vector<uint32_t>> dependencies;
};

class Replay {
 public:
  explicit Replay(const Options& options) : options_(options), layout_(options.side), random_(options.seed) {
    const std::vector<WorkGroup>& groups = layout_.groups;
    const auto node_count = static_cast<uint32_t>(layout_.home_counts.size());
    std::vector<std::vector<uint32_t>> item_ids(node_count);
    for (uint32_t id = 0; const WorkGroup& group : groups) {
      for (const uint32_t end_id = id + group.item_count; id < end_id; ++id) {
        for (const uint32_t holder : group.get_holders()) item_ids[holder].push_back(id);
      }
    }
    // A rotation keeps the machines that were slow together as neighbours.
    const size_t first_trace_row = random_();
    for (uint32_t index = 0; index < node_count; ++index) {
      Node& node = nodes_.emplace_back(
          Node{WorkQueue(groups, node_count, index, item_ids[index], {.has_delayed_sums = options.delay > 0}),
               item_ids[index]});
      node.machine_speed = draw_factor(kMachineDeviation);
      if (!options.trace.empty())
        node.trace = options.trace[(first_trace_row + index) % options.trace.size()];
    }
    first_interval_ = options.trace.empty() ? 0 : random_() % (options.trace[0].size() / 2);
    rounds_.assign(kRoundCount, {layout_.home_counts, std::vector<TimePoint>(node_count), node_count,
                                 std::vector<SpeedReport>(node_count)});
  }

  void run_rounds() {
    for (; rounds_.back().incomplete_home_count > 0; now_ += kStep) {
      for (uint32_t index = 0; index < nodes_.size(); ++index) advance_node(index);
    }
    const auto item_count = static_cast<double>(nodes_.size()) * kHomeItemCount * kRoundCount;
    fmt::print(
        "{:.3f} s, efficiency {:.3f}; items away from home {:.1f}%, handed off {:.1f}%; leaves {:.1f}%, "
        "followers {:.1f}%; {:.1f} messages per node and round\n",
        to_seconds(now_ - kStartTime),
        item_count * (kItemSeconds + kOverheadSeconds / kHomeItemCount) / capacity_seconds_,
        100 * foreign_count_ / item_count, 100 * handoff_count_ / item_count,
        100 * role_counts_[1] * kHomeItemCount / item_count,
        100 * role_counts_[2] * kHomeItemCount / item_count, message_count_ * kHomeItemCount / item_count);
  }

 private:
  static constexpr TimePoint kStartTime{1h};

  struct Round {
    std::vector<uint32_t> missing_counts;     ///< Of each node's home items.
    std::vector<TimePoint> completion_times;  ///< Of each node's home items.
    uint32_t incomplete_home_count;
    std::vector<SpeedReport> reports;
    int64_t probe_count = 0;
    std::optional<TimePoint> probe_time;
  };

  struct Node {
    WorkQueue queue;
    std::vector<uint32_t> item_ids;
    std::span<const double> trace;
    double machine_speed = 1;
    double round_speed = 1;
    double speed = 1;
    double burst_seconds = 0;
    bool is_waiting = false;
    std::deque<std::pair<TimePoint, NodeMessage>> inbox;
    uint32_t started_count = 0;
    std::optional<TimePoint> next_start_time;
    std::optional<uint32_t> probe_round;  ///< Whose sum the node has yet to start.
    std::vector<uint32_t> items;
    std::vector<uint32_t> computed_items;
    ItemBatch received;
    size_t received_computed_count = 0;
    size_t trial_count = 0;
    WorkProgress progress;
    double available_seconds = 0;  ///< Of work at full speed. It is negative while the node is busy.
  };

  double draw_factor(double deviation) { return std::exp(deviation * std::normal_distribution()(random_)); }

  double get_speed(uint32_t index) const {
    const Node& node = nodes_[index];
    const size_t interval = first_interval_ + (now_ - kStartTime) / kTraceInterval;
    const bool has_fault =
        options_.has_fault && index == nodes_.size() / 2 + options_.side / 2 && now_ >= fault_time_;
    return node.machine_speed * node.round_speed *
           (node.trace.empty() ? 1 : node.trace[interval % node.trace.size()]) * (has_fault ? 0.1 : 1);
  }

  void advance_node(uint32_t index) {
    Node& node = nodes_[index];
    node.speed = get_speed(index);
    capacity_seconds_ += node.speed * to_seconds(kStep);
    const double full_speed = std::max(node.speed, node.machine_speed);
    node.burst_seconds = std::min(
        kBurstSeconds,
        node.burst_seconds + (node.is_waiting ? node.speed : node.speed - full_speed) * to_seconds(kStep));
    const double speed = node.burst_seconds > 0 && node.speed < 0.5 ? full_speed : node.speed;
    node.burst_seconds = std::max(node.burst_seconds, 0.0);
    node.available_seconds = std::min(node.available_seconds, 0.0) + speed * to_seconds(kStep);
    if (node.available_seconds <= 0) return;
    for (; !node.inbox.empty() && node.inbox.front().first <= now_; node.inbox.pop_front())
      LOCKSTEP_CHECK(node.queue.handle_message(node.inbox.front().second, now_).ok());
    start_probe_sum(index);
    node.is_waiting = false;
    while (node.available_seconds > 0 && !node.is_waiting) node.is_waiting = !do_work(index, speed);
    for (NodeMessage& message : node.queue.take_messages()) {
      node.available_seconds -= kMessageSeconds;
      ++message_count_;
      Node& receiver = nodes_[std::exchange(message.node_index, index)];
      receiver.inbox.emplace_back(now_ + kHopDuration, std::move(message));
    }
  }

  /// Returns false if the node waits.
  bool do_work(uint32_t index, double speed) {
    Node& node = nodes_[index];
    const auto compute_item = [&] {
      node.available_seconds -= kItemSeconds;
      node.queue.record_items(1, from_seconds(kItemSeconds / speed));
    };
    if (node.received.item_indices.empty() && node.queue.get_received_round()) {
      node.received = node.queue.take_received_items();
      if (node.received.round + 1 == node.started_count && !node.items.empty())
        std::ranges::move(std::exchange(node.received.item_indices, {}), std::back_inserter(node.items));
    }
    if (!node.received.item_indices.empty()) {
      compute_item();
      if (++node.received_computed_count < node.received.item_indices.size()) return true;
      node.received_computed_count = 0;
      node.available_seconds -= kExtraTermsSeconds;
      send_terms(index, node.received.round, node.received.item_indices);
    } else if (!node.items.empty()) {
      node.progress.remaining_count = node.items.size();
      if (options_.hands_off && node.queue.update_progress(node.progress, now_)) {
        node.queue.hand_off_items(node.items, 0, now_);
        handoff_count_ += static_cast<double>(node.progress.remaining_count - node.items.size());
      }
      if (!node.items.empty()) {
        compute_item();
        ++node.progress.completed_count;
        node.progress.item_duration += from_seconds(kItemSeconds / speed);
        node.computed_items.push_back(node.items.back());
        node.items.pop_back();
      }
      if (node.items.empty()) send_terms(index, node.started_count - 1, node.computed_items);
    } else if (can_start_round(index)) {
      start_round(index, speed);
    } else {
      node.queue.announce_idle(now_);
      if (node.trial_count == 0) return false;
      --node.trial_count;
      // One of four threads measures, and a starved machine gives it a whole core.
      node.available_seconds -= kItemSeconds;
      node.queue.record_items(
          1, from_seconds(kItemSeconds / std::max(speed, std::min(node.machine_speed, 4 * node.speed))));
    }
    return true;
  }

  void send_terms(uint32_t index, uint64_t round_index, std::vector<uint32_t>& items) {
    Round& round = rounds_[round_index];
    for (const uint32_t item : std::exchange(items, {})) {
      const uint32_t home = layout_.homes[nodes_[index].item_ids[item]];
      foreign_count_ += home != index ? 1 : 0;
      LOCKSTEP_CHECK(round.missing_counts[home] > 0);
      if (--round.missing_counts[home] > 0) continue;
      round.completion_times[home] = now_;
      --round.incomplete_home_count;
    }
  }

  static bool applies_probe(uint32_t round) { return round > 0 && round % kProbeInterval == 0; }

  bool can_start_round(uint32_t index) {
    Node& node = nodes_[index];
    if (!node.next_start_time) node.next_start_time = find_start_time(index, node.started_count);
    return node.next_start_time && *node.next_start_time <= now_;
  }

  /// Returns when a node has the region sum of `round`, if that is known.
  std::optional<TimePoint> find_sum_time(uint32_t index, uint32_t round) const {
    if (rounds_[round].missing_counts[index] > 0) return std::nullopt;
    TimePoint time;
    double relay_speed = 1;
    for (const uint32_t other : layout_.dependencies[index]) {
      if (rounds_[round].missing_counts[other] > 0) return std::nullopt;
      time = std::max(time, rounds_[round].completion_times[other]);
      if (nodes_[index].queue.get_roles()[other] == NodeRole::kRelay)
        relay_speed = std::min(relay_speed, nodes_[other].speed);
    }
    return time + 2 * kHopDuration + from_seconds(kOverheadSeconds / relay_speed);
  }

  /// A node starts a probe's sum, which carries the reports, when it has the region sum of that round.
  void start_probe_sum(uint32_t index) {
    Node& node = nodes_[index];
    if (!node.probe_round || find_sum_time(index, *node.probe_round).value_or(TimePoint::max()) > now_)
      return;
    Round& round = rounds_[*std::exchange(node.probe_round, std::nullopt)];
    const std::span<const NodeRole> roles = node.queue.get_roles();
    if (options_.predicts) node.queue.write_reports(roles, round.reports);
    if (adds_terms(roles[index]) && ++round.probe_count == std::ranges::count_if(roles, adds_terms))
      round.probe_time = now_ + 4 * kHopDuration;
  }

  std::optional<TimePoint> find_start_time(uint32_t index, uint32_t round) const {
    const std::optional<TimePoint> probe_time =
        applies_probe(round) ? rounds_[round - kProbeInterval].probe_time : TimePoint();
    if (round == kRoundCount || !probe_time) return std::nullopt;
    const std::optional<TimePoint> sum_time =
        round <= options_.delay ? TimePoint() : find_sum_time(index, round - 1 - options_.delay);
    return sum_time ? std::max(sum_time, probe_time) : std::nullopt;
  }

  void start_round(uint32_t index, double speed) {
    Node& node = nodes_[index];
    const uint32_t round = node.started_count++;
    node.next_start_time.reset();
    start_probe_sum(index);
    if (options_.predicts && applies_probe(round))
      node.queue.apply_reports(rounds_[round - kProbeInterval].reports);
    if (round % kProbeInterval == 0) node.probe_round = round;
    if (round == 100 + options_.seed % kProbeInterval) fault_time_ = std::min(fault_time_, now_);
    node.available_seconds -= kOverheadSeconds;
    node.queue.record_overhead(from_seconds(kOverheadSeconds / speed));
    node.items = node.queue.start_round(round, now_ + from_seconds(kOverheadSeconds / speed));
    node.trial_count = kHomeItemCount / 4 - std::min<size_t>(kHomeItemCount / 4, node.items.size());
    node.progress = {};
    node.round_speed =
        draw_factor(node.speed < 0.5 * node.round_speed ? kStarvedRoundDeviation : kRoundDeviation);
    ++role_counts_[static_cast<size_t>(node.queue.get_roles()[index])];
  }

  const Options& options_;
  Layout layout_;
  std::mt19937 random_;
  std::vector<Node> nodes_;
  std::vector<Round> rounds_;
  size_t first_interval_ = 0;
  TimePoint now_ = kStartTime;
  TimePoint fault_time_ = TimePoint::max();
  double capacity_seconds_ = 0;
  double foreign_count_ = 0;
  double handoff_count_ = 0;
  double message_count_ = 0;
  std::array<double, 4> role_counts_{};
};

/// A row has a machine's percentage of CPU time in each interval.
std::vector<std::vector<double>> read_trace(const std::string& path) {
  std::ifstream file(path);
  std::vector<std::vector<double>> rows;
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::vector<double>& row = rows.emplace_back();
    for (std::string field; std::getline(fields, field, ',');)
      row.push_back(std::max(std::stod(field), 1.0) / 100);
    if (row.size() < 2)
      throw std::invalid_argument(fmt::format("line {} of {} has fewer than 2 values", rows.size(), path));
  }
  if (rows.empty()) throw std::invalid_argument(fmt::format("cannot read {}", path));
  return rows;
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) try {
  if (argument_count != 6 || std::stoi(arguments[2]) < 2 || std::stoul(arguments[5]) > 1)
    throw std::invalid_argument(
        "usage: replay_shared_work TRACE.csv|steady|fault GRID_SIDE SEED both|prediction|handoffs|none "
        "DELAY(0|1)");
  const std::string source = arguments[1];
  const std::string_view rule = arguments[4];
  lockstep::Options options{.side = std::stoi(arguments[2]),
                            .seed = static_cast<uint32_t>(std::stoul(arguments[3])),
                            .delay = static_cast<uint32_t>(std::stoul(arguments[5])),
                            .predicts = rule == "both" || rule == "prediction",
                            .hands_off = rule == "both" || rule == "handoffs",
                            .has_fault = source == "fault"};
  if (source != "steady" && source != "fault") options.trace = lockstep::read_trace(source);
  lockstep::Replay(options).run_rounds();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
