#include "lockstep/work_queue.h"

#include <algorithm>
#include <cstring>

namespace lockstep {
namespace {

// journal/decisions/work-balancing.md has the measurements behind these values and the Thresholds.

/// The earlier rounds count as this fraction of a round's items in the estimate of its remaining time.
constexpr double kPriorWeight = 0.3;
/// Shorter differences are less than a message's latency.
constexpr Duration kMinimumTimeDifference = std::chrono::milliseconds(1);
constexpr double kRecentSampleWeight = 0.5;

/// docs/formats/collectives.md describes the messages.
enum class MessageKind : uint32_t { kProgress, kHandoff, kReport, kValues, kFollowerRound };

/// Item IDs follow it, and then any other payload.
struct MessageHeader {
  MessageKind kind = MessageKind::kProgress;
  uint32_t item_count = 0;
  uint64_t round = 0;  ///< For kReport, the number of the sender's report.
};

struct ProgressNote {
  float remaining_seconds = 0;
  float round_seconds = 0;
  float item_seconds = 0;
};

template <typename T>
ByteSpan get_object_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename T>
Status read_object(ByteSpan& bytes, T& value) {
  if (bytes.size() < sizeof(T)) return {ErrorCode::kInvalidArgument, "a WorkQueue message is truncated"};
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return {};
}

NodeMessage make_message(uint32_t node_index, MessageKind kind, uint64_t round,
                         std::span<const uint32_t> item_ids, ByteSpan payload) {
  const MessageHeader header{kind, static_cast<uint32_t>(item_ids.size()), round};
  NodeMessage message{node_index};
  for (const ByteSpan part : {get_object_bytes(header), std::as_bytes(item_ids), payload})
    message.bytes.insert(message.bytes.end(), part.begin(), part.end());
  return message;
}

void update_average(double& average, double sample) {
  average = average == 0 ? sample : average + kRecentSampleWeight * (sample - average);
}

}  // namespace

WorkQueue::WorkQueue(std::span<const WorkGroup> groups, uint32_t node_count, uint32_t node_index,
                     std::span<const uint32_t> item_ids, const WorkOptions& options)
    : balancer_(groups, node_count, options.maximum_missed_report_count, options.joining_nodes,
                options.detached_nodes),
      node_index_(node_index),
      options_(options),
      thresholds_(options.has_delayed_sums ? Thresholds{0.4, 0.3, 0.15} : Thresholds{0.25, 0.15, 0.08}) {
  uint32_t item_count = 0;
  size_t held_count = 0;
  for (const WorkGroup& group : groups) {
    first_item_ids_.push_back(std::exchange(item_count, item_count + group.item_count));
    has_shared_groups_ |= group.holder_count > 1;
    if (std::ranges::count(group.get_holders(), node_index) == 0) continue;
    held_count += group.item_count;
    for (const uint32_t holder : group.get_holders()) peers_.try_emplace(holder);
  }
  peers_.erase(node_index);
  LOCKSTEP_CHECK(item_ids.size() == held_count);
  for (const uint32_t id : item_ids) {
    const auto group_index = std::ranges::upper_bound(first_item_ids_, id) - first_item_ids_.begin() - 1;
    indices_by_id_.emplace_back(id, items_.size());
    items_.push_back({id, static_cast<uint32_t>(group_index)});
  }
  std::ranges::sort(indices_by_id_);
  list_assigned_items();
}

void WorkQueue::list_assigned_items() {
  assigned_items_.clear();
  for (auto item = indices_by_id_.begin(); item != indices_by_id_.end();) {
    const uint32_t group_index = items_[item->second].group_index;
    const WorkGroup& group = balancer_.get_groups()[group_index];
    const auto counts = balancer_.get_item_counts(group_index);
    for (size_t index = 0; index < group.holder_count; item += counts[index++]) {
      if (group.holders[index] != node_index_) continue;
      for (uint32_t offset = 0; offset < counts[index]; ++offset)
        assigned_items_.push_back(item[offset].second);
    }
  }
  std::ranges::sort(assigned_items_);
}

std::vector<uint32_t> WorkQueue::start_round(uint64_t round, TimePoint now) {
  LOCKSTEP_CHECK(!round_ || round > *round_);
  round_ = round;
  const Measurement previous = std::exchange(round_measurement_, {});
  if (previous.item_count > 0) {
    update_average(recent_item_seconds_,
                   to_seconds(previous.item_duration) / static_cast<double>(previous.item_count));
  }
  update_average(recent_overhead_seconds_, to_seconds(previous.overhead));

  for (auto& [node_index, peer] : peers_) {
    if (!adds_terms(get_roles()[node_index])) continue;
    peer.detachable_round = std::max(peer.detachable_round, round + options_.pending_round_count);
    if (detaches_nodes() && get_roles()[node_index_] == NodeRole::kFollower)
      messages_.push_back(make_message(node_index, MessageKind::kFollowerRound, round, {}, {}));
  }

  std::vector<uint32_t> item_indices = assigned_items_;
  if (auto received = received_items_.extract(round)) {
    item_indices.insert(item_indices.end(), received.mapped().begin(), received.mapped().end());
    std::ranges::sort(item_indices);
  }
  item_seconds_ = recent_item_seconds_;
  finish_time_ = now + from_seconds(item_seconds_ * static_cast<double>(item_indices.size()));
  announced_finish_time_ = {};
  is_idle_ = false;
  if (item_seconds_ > 0) announce_progress(now);
  return item_indices;
}

Duration WorkQueue::get_round_fraction(double fraction) const {
  // This node's own round may be short, because it has few items.
  double round_seconds =
      recent_overhead_seconds_ + item_seconds_ * static_cast<double>(assigned_items_.size());
  double sum = 0;
  size_t count = 0;
  for (const auto& [node_index, peer] : peers_) {
    if (!peer.round || !adds_terms(get_roles()[node_index])) continue;
    sum += peer.round_seconds;
    ++count;
  }
  if (count > 0) round_seconds = sum / static_cast<double>(count);
  return std::max(from_seconds(fraction * round_seconds), kMinimumTimeDifference);
}

void WorkQueue::announce_progress(TimePoint now) {
  announced_finish_time_ = finish_time_;
  if (!adds_terms(get_roles()[node_index_])) return;
  const ProgressNote note{static_cast<float>(to_seconds(finish_time_ - now)),
                          static_cast<float>(recent_overhead_seconds_ +
                                             item_seconds_ * static_cast<double>(assigned_items_.size())),
                          static_cast<float>(item_seconds_)};
  for (const auto& [node_index, peer] : peers_) {
    if (adds_terms(get_roles()[node_index]))
      messages_.push_back(
          make_message(node_index, MessageKind::kProgress, *round_, {}, get_object_bytes(note)));
  }
}

void WorkQueue::announce_idle(TimePoint now) {
  // A peer that was not running reads the earlier notes late, and would not know its delay from them.
  if (std::exchange(is_idle_, true) || item_seconds_ == 0) return;
  finish_time_ = now;
  announce_progress(now);
}

std::optional<TimePoint> WorkQueue::estimate_finish_time(uint32_t node_index, const Peer& peer,
                                                         TimePoint now) const {
  if (!peer.round || !adds_terms(get_roles()[node_index])) return std::nullopt;
  // A starved machine finishes its small share early, but would be very late with more.
  if (get_roles()[node_index] == NodeRole::kLeaf &&
      balancer_.get_expected_speed(node_index).item_seconds > item_seconds_)
    return std::nullopt;
  // A peer that has not started this round may be the cause of the delay.
  if (*peer.round < *round_) {
    if (*peer.round + 1 < *round_ || peer.finish_time + get_round_fraction(thresholds_.handoff_lead) < now)
      return std::nullopt;
    return std::max(peer.finish_time, now) + from_seconds(peer.round_seconds);
  }
  return peer.finish_time - from_seconds(peer.round_seconds * static_cast<double>(*peer.round - *round_));
}

bool WorkQueue::update_progress(const WorkProgress& progress, TimePoint now) {
  if (peers_.empty()) return false;
  const auto item_count = static_cast<double>(progress.completed_count + progress.remaining_count);
  const double prior_count = recent_item_seconds_ > 0 ? kPriorWeight * item_count : 0;
  const double sample_count = prior_count + static_cast<double>(progress.completed_count);
  // The first items of the first round are slow on every node.
  if (sample_count == 0 || sample_count < kPriorWeight * item_count) return false;
  item_seconds_ = (prior_count * recent_item_seconds_ + to_seconds(progress.item_duration)) / sample_count;
  finish_time_ = now + from_seconds(item_seconds_ * static_cast<double>(progress.remaining_count));
  if (std::chrono::abs(finish_time_ - announced_finish_time_) >
      get_round_fraction(thresholds_.announced_change))
    announce_progress(now);
  if (now < next_handoff_time_ || finish_time_ - now < get_round_fraction(thresholds_.handoff_interval))
    return false;
  const TimePoint early_time = finish_time_ - get_round_fraction(thresholds_.handoff_lead);
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return estimate_finish_time(entry.first, entry.second, now).value_or(early_time) < early_time;
  });
}

void WorkQueue::hand_off_items(std::vector<uint32_t>& item_indices, size_t other_item_count, TimePoint now) {
  struct Recipient {
    uint32_t node_index;
    Peer* peer;
    TimePoint finish_time;
    std::vector<uint32_t> candidates;  ///< Indices into `item_indices`, the preferred ones last.
    std::vector<uint32_t> item_ids;
  };
  next_handoff_time_ = now + get_round_fraction(thresholds_.handoff_interval);
  const auto get_group = [&](uint32_t index) -> const WorkGroup& {
    return balancer_.get_groups()[items_[item_indices[index]].group_index];
  };
  std::vector<Recipient> recipients;
  for (auto& [node_index, peer] : peers_) {
    const std::optional<TimePoint> finish_time = estimate_finish_time(node_index, peer, now);
    if (!finish_time) continue;
    Recipient& recipient = recipients.emplace_back(Recipient{node_index, &peer, *finish_time});
    for (uint32_t index = 0; index < item_indices.size(); ++index) {
      if (std::ranges::count(get_group(index).get_holders(), node_index) > 0)
        recipient.candidates.push_back(index);
    }
    std::ranges::stable_partition(recipient.candidates, [&](uint32_t index) {
      return get_group(index).holders[0] != recipient.node_index;
    });
  }

  std::vector<bool> is_handed_off(item_indices.size());
  const Duration margin = get_round_fraction(thresholds_.handoff_lead) / 2;
  finish_time_ =
      now + from_seconds(item_seconds_ * static_cast<double>(item_indices.size() + other_item_count));
  for (;;) {
    Recipient* earliest = nullptr;
    for (Recipient& recipient : recipients) {
      while (!recipient.candidates.empty() && is_handed_off[recipient.candidates.back()])
        recipient.candidates.pop_back();
      if (!recipient.candidates.empty() && (!earliest || recipient.finish_time < earliest->finish_time))
        earliest = &recipient;
    }
    if (!earliest) break;
    const Duration item_duration = from_seconds(earliest->peer->item_seconds);
    if (std::max(earliest->finish_time, now) + item_duration > finish_time_ ||
        earliest->finish_time + margin > finish_time_)
      break;
    is_handed_off[earliest->candidates.back()] = true;
    earliest->item_ids.push_back(items_[item_indices[earliest->candidates.back()]].id);
    earliest->finish_time += item_duration;
    earliest->peer->finish_time += item_duration;
    finish_time_ -= from_seconds(item_seconds_);
  }
  for (const Recipient& recipient : recipients) {
    if (recipient.item_ids.empty()) continue;
    messages_.push_back(
        make_message(recipient.node_index, MessageKind::kHandoff, *round_, recipient.item_ids, {}));
  }
  std::vector<uint32_t> remaining_indices;
  for (size_t index = 0; index < item_indices.size(); ++index) {
    if (!is_handed_off[index]) remaining_indices.push_back(item_indices[index]);
  }
  item_indices = std::move(remaining_indices);
}

std::optional<uint64_t> WorkQueue::get_received_round() const {
  if (received_items_.empty() || !round_ || received_items_.begin()->first > *round_) return std::nullopt;
  return received_items_.begin()->first;
}

ItemBatch WorkQueue::take_received_items() {
  auto received = received_items_.extract(get_received_round().value());
  std::ranges::sort(received.mapped());
  return {received.key(), std::move(received.mapped())};
}

void WorkQueue::postpone_detachment(uint32_t node_index, uint64_t round) {
  if (const auto peer = peers_.find(node_index); peer != peers_.end())
    peer->second.detachable_round = std::max(peer->second.detachable_round, round);
}

void WorkQueue::record_items(size_t item_count, Duration item_duration) {
  for (Measurement* measurement : {&round_measurement_, &report_measurement_}) {
    measurement->item_count += item_count;
    measurement->item_duration += item_duration;
  }
}

void WorkQueue::record_blocked_time(Duration duration) {
  round_blocked_time_ += duration;
  report_measurement_.blocked_time += duration;
}

void WorkQueue::record_overhead(Duration duration) {
  duration = std::max(duration - std::exchange(round_blocked_time_, {}), Duration());
  for (Measurement* measurement : {&round_measurement_, &report_measurement_}) {
    ++measurement->round_count;
    measurement->overhead += duration;
  }
}

void WorkQueue::record_link_delay(Duration delay) {
  report_measurement_.link_delay = std::max(report_measurement_.link_delay, delay);
}

std::optional<uint32_t> WorkQueue::find_reporter(uint32_t node_index, std::span<const NodeRole> roles) const {
  for (const WorkGroup& group : balancer_.get_groups()) {
    if (std::ranges::count(group.get_holders(), node_index) == 0) continue;
    for (const uint32_t holder : group.get_holders()) {
      if (adds_terms(roles[holder])) return holder;
    }
  }
  return std::nullopt;
}

void WorkQueue::write_reports(std::span<const NodeRole> roles, std::span<SpeedReport> reports) {
  ++report_number_;
  const Measurement measurement = std::exchange(report_measurement_, {});
  // A round trip is measured after it has ended, which can be after the next report.
  const Duration blocked_time =
      measurement.blocked_time + std::exchange(reported_blocked_time_, measurement.blocked_time);
  SpeedReport report;
  if (measurement.item_count > 0) {
    report = {static_cast<float>(to_seconds(measurement.item_duration) /
                                 static_cast<double>(measurement.item_count)),
              static_cast<float>(to_seconds(measurement.overhead) /
                                 static_cast<double>(std::max<size_t>(measurement.round_count, 1))),
              static_cast<float>(to_seconds(std::max(measurement.link_delay - blocked_time, Duration())))};
  }
  if (!adds_terms(roles[node_index_])) {
    if (const std::optional<uint32_t> reporter = find_reporter(node_index_, roles))
      messages_.push_back(
          make_message(*reporter, MessageKind::kReport, report_number_, {}, get_object_bytes(report)));
    return;
  }
  reports[node_index_] = report;
  for (auto& [node_index, peer] : peers_) {
    if (roles[node_index] != NodeRole::kFollower || find_reporter(node_index, roles) != node_index_) continue;
    // A follower that lags stays without a report, and thus without work.
    const bool lags =
        peer.follower_report_number + 1 < report_number_ ||
        (detaches_nodes() && peer.follower_round + options_.maximum_lag_round_count < round_.value_or(0));
    if (!lags) reports[node_index] = std::exchange(peer.follower_report, {});
    if (reports[node_index].item_seconds == 0 && peer.follower_round >= peer.detachable_round)
      reports[node_index] = kDetachableReport;
  }
}

void WorkQueue::apply_reports(std::span<const SpeedReport> reports) {
  if (!has_shared_groups_) return;
  balancer_.apply_reports(reports);
  list_assigned_items();
}

void WorkQueue::publish_values(const ItemBatch& batch, ByteSpan bytes) {
  values_[batch.round].item_count += batch.item_indices.size();
  if (batch.item_indices.empty()) return;
  const size_t value_size = bytes.size() / batch.item_indices.size();
  std::map<uint32_t, std::pair<std::vector<uint32_t>, std::vector<std::byte>>> payloads;
  for (size_t offset = 0; const uint32_t index : batch.item_indices) {
    const ByteSpan value = bytes.subspan(std::exchange(offset, offset + value_size), value_size);
    for (const uint32_t holder : balancer_.get_groups()[items_[index].group_index].get_holders()) {
      if (holder == node_index_ || get_roles()[holder] == NodeRole::kDetached) continue;
      auto& [item_ids, values] = payloads[holder];
      item_ids.push_back(items_[index].id);
      values.insert(values.end(), value.begin(), value.end());
    }
  }
  for (const auto& [holder, payload] : payloads)
    messages_.push_back(
        make_message(holder, MessageKind::kValues, batch.round, payload.first, payload.second));
}

bool WorkQueue::has_all_values(uint64_t round) const {
  const auto values = values_.find(round);
  return (values == values_.end() ? 0 : values->second.item_count) == items_.size();
}

ItemValues WorkQueue::take_values(uint64_t round) {
  auto values = values_.extract(round);
  return values ? std::move(values.mapped().received) : ItemValues();
}

Result<std::vector<uint32_t>> WorkQueue::find_item_indices(ByteSpan item_ids) const {
  std::vector<uint32_t> item_indices;
  for (uint32_t id = 0; !item_ids.empty();) {
    LOCKSTEP_RETURN_IF_ERROR(read_object(item_ids, id));
    const auto item = std::ranges::lower_bound(indices_by_id_, std::pair(id, 0u));
    if (item == indices_by_id_.end() || item->first != id) {
      return make_error(ErrorCode::kInvalidArgument, "node {} was sent item {}, which it does not hold",
                        node_index_, id);
    }
    item_indices.push_back(item->second);
  }
  return item_indices;
}

Status WorkQueue::handle_message(const NodeMessage& message, TimePoint now) {
  ByteSpan bytes = message.bytes;
  MessageHeader header;
  LOCKSTEP_RETURN_IF_ERROR(read_object(bytes, header));
  const size_t id_size_bytes = header.item_count * sizeof(uint32_t);
  if (!peers_.contains(message.node_index) || header.kind > MessageKind::kFollowerRound ||
      id_size_bytes > bytes.size()) {
    return make_error(ErrorCode::kInvalidArgument, "node {} sent node {} an invalid WorkQueue message",
                      message.node_index, node_index_);
  }
  Peer& peer = peers_[message.node_index];
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> item_indices,
                            find_item_indices(bytes.first(id_size_bytes)));
  bytes = bytes.subspan(id_size_bytes);
  const auto append_values = [](auto& destination, const auto& source) {
    destination.insert(destination.end(), source.begin(), source.end());
  };
  switch (header.kind) {
    case MessageKind::kProgress: {
      ProgressNote note;
      LOCKSTEP_RETURN_IF_ERROR(read_object(bytes, note));
      peer.round = header.round;
      peer.finish_time = now + from_seconds(note.remaining_seconds);
      peer.round_seconds = note.round_seconds;
      peer.item_seconds = note.item_seconds;
      return {};
    }
    case MessageKind::kHandoff:
      append_values(received_items_[header.round], item_indices);
      return {};
    case MessageKind::kReport:
      peer.follower_report_number = header.round;
      return read_object(bytes, peer.follower_report);
    case MessageKind::kFollowerRound:
      peer.follower_round = header.round;
      return {};
    case MessageKind::kValues:
      RoundValues& values = values_[header.round];
      values.item_count += item_indices.size();
      append_values(values.received.item_indices, item_indices);
      append_values(values.received.bytes, bytes);
  }
  return {};
}

}  // namespace lockstep
