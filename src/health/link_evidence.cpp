#include "health/link_evidence.h"

#include <fmt/ranges.h>

#include <cmath>
#include <unordered_set>

#include "health/timeouts.h"
#include "utilities/statistics.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportLifetime = 10s;
constexpr Duration kFailureLifetime = 30s;
constexpr double kLossDecaySeconds = 1.5;
// journal/decisions/worker-health.md has the measurements of healthy workers that these thresholds exclude.
constexpr double kMinimumLostPacketCount = 8;
constexpr double kMinimumLossFraction = 0.007;
/// Loss that is mostly on one link does not show which end is at fault.
constexpr double kMaximumSingleLinkLossShare = 0.75;
constexpr double kSlowLinkFactor = 8;
/// A test gives a worker two samples in each direction.
constexpr size_t kRequiredSlowSampleCount = 3;
constexpr size_t kOverloadedSlowSampleCount = 8;
/// Under an overload, more than this fraction of the rates are below the median by kScatterFactor.
constexpr double kOverloadedScatterFraction = 0.1;
constexpr double kScatterFactor = 2;
/// One bad link does not show which end is at fault.
constexpr size_t kMinimumBadLinkCount = 2;
/// Randomly scattered bad links exceed this multiple of their mean at fewer than 1 in 1,000 workers.
constexpr double kOutlierFactor = 6;
constexpr size_t kMaximumNamedPeerCount = 8;

struct CommonEnd {
  WorkerId worker_id;
  std::set<WorkerId> peer_ids;
};

/// Repeatedly removes the worker with the most links from `graph`, which clears its peers.
std::vector<CommonEnd> extract_common_ends(LinkGraph& graph) {
  std::vector<CommonEnd> ends;
  while (!graph.empty()) {
    const auto entry =
        std::ranges::max_element(graph, {}, [](const auto& other) { return other.second.size(); });
    if (entry->second.size() < kMinimumBadLinkCount) break;
    for (const WorkerId peer_id : entry->second) graph.at(peer_id).erase(entry->first);
    ends.push_back({entry->first, std::move(entry->second)});
    graph.erase(entry);
  }
  return ends;
}

/// Returns the common ends that have far more bad links than the other workers have on average.
std::vector<CommonEnd> find_outliers(LinkGraph graph, size_t worker_count) {
  size_t link_end_count = 0;
  for (const auto& [worker_id, peer_ids] : graph) link_end_count += peer_ids.size();
  std::vector<CommonEnd> ends = extract_common_ends(graph);
  if (ends.empty()) return {};
  // The mean omits the worst workers, so that two defective ones do not hide each other.
  const size_t omitted_count = std::min(ends.size(), std::clamp<size_t>(worker_count / 4, 1, 2));
  for (size_t index = 0; index < omitted_count; ++index) link_end_count -= 2 * ends[index].peer_ids.size();
  const double mean_count =
      static_cast<double>(link_end_count) / static_cast<double>(worker_count - omitted_count);
  std::erase_if(ends, [&](const CommonEnd& end) {
    return static_cast<double>(end.peer_ids.size() - kMinimumBadLinkCount) < kOutlierFactor * mean_count;
  });
  return ends;
}

std::string describe_peers(const std::set<WorkerId>& peer_ids) {
  std::vector<uint32_t> named_ids;
  for (const WorkerId peer_id : peer_ids) {
    if (named_ids.size() < kMaximumNamedPeerCount) named_ids.push_back(peer_id.value);
  }
  const size_t other_count = peer_ids.size() - named_ids.size();
  return fmt::format("workers {}{}", fmt::join(named_ids, ", "),
                     other_count > 0 ? fmt::format(" and {} more", other_count) : "");
}

}  // namespace

void LinkEvidence::record_report(WorkerId reporter_id, const proto::LinkReport& report, Duration now) {
  Link& link = links_[std::minmax(reporter_id, WorkerId{report.peer().worker_id()})];
  if (link.state == proto::LINK_STATE_UNREACHABLE && report.state() == proto::LINK_STATE_REACHABLE)
    link.failure_time.reset();
  // The other end may already have found the link unreachable.
  link.state =
      report.state() == proto::LINK_STATE_REACHABLE ? report.state() : std::max(link.state, report.state());
  link.report_time = now;
}

void LinkEvidence::record_measurement(WorkerId reporter_id, const proto::LinkMeasurement& measurement,
                                      Duration now) {
  const WorkerId peer_id{measurement.peer_worker_id()};
  Link& link = links_[std::minmax(reporter_id, peer_id)];
  const double weight =
      std::exp(-to_seconds(now - std::exchange(link.measurement_time, now)) / kLossDecaySeconds);
  link.packet_count = weight * link.packet_count + measurement.packet_count();
  link.lost_packet_count = weight * link.lost_packet_count + measurement.lost_packet_count();
  if (measurement.delivery_bytes_per_second() <= 0) return;
  Rate& rate = link.rates[reporter_id < peer_id ? 0 : 1];
  if (rate.samples.size() == kOverloadedSlowSampleCount) rate.samples.pop_back();
  rate.samples.insert(rate.samples.begin(), measurement.delivery_bytes_per_second());
  rate.time = now;
}

void LinkEvidence::record_failure(WorkerId reporter_id, WorkerId peer_id, Duration now) {
  links_[std::minmax(reporter_id, peer_id)].failure_time = now;
}

void LinkEvidence::remove_worker(WorkerId worker_id) {
  std::erase_if(links_, [&](const auto& entry) {
    return entry.first.first == worker_id || entry.first.second == worker_id;
  });
}

LinkGraph LinkEvidence::list_unreachable_links() const {
  return select_links([](const Link& link) { return link.state == proto::LINK_STATE_UNREACHABLE; });
}

std::vector<Finding> LinkEvidence::find_defects(Duration now) {
  std::unordered_set<WorkerId> worker_ids;
  for (auto& [ends, link] : links_) {
    if (link.failure_time && now - *link.failure_time > kFailureLifetime) link.failure_time.reset();
    if (now - link.report_time > kReportLifetime) link.state = proto::LINK_STATE_REACHABLE;
    if (now - link.measurement_time > kReportLifetime) link.packet_count = link.lost_packet_count = 0;
    for (Rate& rate : link.rates) {
      if (now - rate.time > kReportLifetime) rate = {};
    }
    worker_ids.insert({ends.first, ends.second});
  }
  std::erase_if(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    return !link.failure_time && now - std::max(link.report_time, link.measurement_time) > kReportLifetime;
  });
  std::vector<Finding> findings;
  find_unanswered_links(worker_ids.size(), now, findings);
  find_lossy_links(findings);
  find_slow_links(findings);
  return findings;
}

const LinkEvidence::Link& LinkEvidence::get_link(WorkerId worker_id, WorkerId peer_id) const {
  return links_.at(std::minmax(worker_id, peer_id));
}

LinkGraph LinkEvidence::select_links(const std::function<bool(const Link&)>& predicate) const {
  LinkGraph graph;
  for (const auto& [ends, link] : links_) {
    if (!predicate(link) || !is_live_(ends.first) || !is_live_(ends.second)) continue;
    graph[ends.first].insert(ends.second);
    graph[ends.second].insert(ends.first);
  }
  return graph;
}

void LinkEvidence::find_unanswered_links(size_t worker_count, Duration now, std::vector<Finding>& findings) {
  // Links are silent for over a second before they fail. Including them shows the true common ends even if
  // a healthy peer of two defective workers is the first to report failures.
  LinkGraph graph = select_links(
      [](const Link& link) { return link.failure_time || link.state != proto::LINK_STATE_REACHABLE; });
  for (const CommonEnd& end : find_outliers(graph, worker_count)) {
    findings.push_back({end.worker_id, proto::WORKER_DEFECT_SILENT_LINKS,
                        fmt::format("its links to {} are silent", describe_peers(end.peer_ids))});
  }
  std::vector<CommonEnd> ends = extract_common_ends(graph);
  for (const CommonEnd& end : ends) common_end_times_[end.worker_id] = now;
  std::erase_if(common_end_times_, [&](const auto& entry) { return now - entry.second > kFailureLifetime; });
  // The evidence for a worker's links expires one link at a time. The last link must not implicate its peer.
  for (auto& [worker_id, peer_ids] : graph) {
    if (common_end_times_.contains(worker_id) || peer_ids.empty() ||
        !common_end_times_.contains(*peer_ids.begin()))
      ends.push_back({worker_id, std::move(peer_ids)});
  }
  for (CommonEnd& end : ends) {
    std::erase_if(end.peer_ids,
                  [&](WorkerId peer_id) { return !get_link(end.worker_id, peer_id).has_failed(); });
    if (end.peer_ids.empty()) continue;
    // The report of a closed connection can arrive just before the leader learns of the peer's crash.
    const size_t established_count = std::ranges::count_if(end.peer_ids, [&](WorkerId peer_id) {
      const Link& link = get_link(end.worker_id, peer_id);
      return link.state == proto::LINK_STATE_UNREACHABLE ||
             (now - *link.failure_time >= kProbeInterval && was_live_after_(peer_id, *link.failure_time));
    });
    if (established_count < kMinimumBadLinkCount) {
      findings.push_back({end.worker_id, proto::WORKER_DEFECT_FAILED_LINK,
                          fmt::format("its link to worker {} has failed", *end.peer_ids.begin())});
      continue;
    }
    const size_t unreachable_count =
        std::ranges::count(end.peer_ids, proto::LINK_STATE_UNREACHABLE,
                           [&](WorkerId peer_id) { return get_link(end.worker_id, peer_id).state; });
    findings.push_back({end.worker_id,
                        unreachable_count >= kMinimumBadLinkCount ? proto::WORKER_DEFECT_UNREACHABLE
                                                                  : proto::WORKER_DEFECT_FAILED_LINKS,
                        fmt::format("its links to {} have failed", describe_peers(end.peer_ids))});
  }
}

void LinkEvidence::find_lossy_links(std::vector<Finding>& findings) const {
  struct Loss {
    double packet_count = 0;
    double lost_packet_count = 0;

    double get_fraction() const { return lost_packet_count / std::max(packet_count, 1.0); }
  };
  std::map<WorkerId, Loss> losses;
  for (const auto& [ends, link] : links_) {
    if (link.packet_count == 0) continue;
    for (const WorkerId worker_id : {ends.first, ends.second}) {
      losses[worker_id].packet_count += link.packet_count;
      losses[worker_id].lost_packet_count += link.lost_packet_count;
    }
  }
  while (losses.size() >= kMinimumComparedWorkerCount) {
    const auto worst = losses.extract(std::ranges::max_element(
        losses, {}, [](const auto& entry) { return entry.second.lost_packet_count; }));
    const Loss& loss = worst.mapped();
    // The worst worker explains the loss on its links, which clears their other ends.
    std::vector<double> other_fractions;
    double worst_link_lost_count = 0;
    for (auto& [peer_id, peer_loss] : losses) {
      if (const auto entry = links_.find(std::minmax(worst.key(), peer_id)); entry != links_.end()) {
        peer_loss.packet_count -= entry->second.packet_count;
        peer_loss.lost_packet_count -= entry->second.lost_packet_count;
        worst_link_lost_count = std::max(worst_link_lost_count, entry->second.lost_packet_count);
      }
      other_fractions.push_back(peer_loss.get_fraction());
    }
    const double median_fraction = std::max(compute_median(std::move(other_fractions)), 0.0);
    if (loss.lost_packet_count < kMinimumLostPacketCount ||
        loss.get_fraction() < std::max(kMinimumLossFraction, kOutlierFactor * median_fraction))
      return;
    // The peer's other links may not have been reported yet.
    if (worst_link_lost_count > kMaximumSingleLinkLossShare * loss.lost_packet_count) continue;
    findings.push_back({worst.key(), proto::WORKER_DEFECT_PACKET_LOSS,
                        fmt::format("its links lose {:.1f}% of their packets; the median is {:.1f}%",
                                    100 * loss.get_fraction(), 100 * median_fraction)});
  }
}

void LinkEvidence::find_slow_links(std::vector<Finding>& findings) const {
  struct Direction {
    double best_bytes_per_second = 0;
    std::set<WorkerId> peer_ids;
    std::vector<const Rate*> rates;
  };
  std::map<std::pair<WorkerId, std::string_view>, Direction> directions;
  const auto add_rate = [&](WorkerId worker_id, std::string_view name, WorkerId peer_id, const Rate& rate) {
    if (rate.samples.empty()) return;
    Direction& direction = directions[{worker_id, name}];
    direction.best_bytes_per_second = std::max(direction.best_bytes_per_second, rate.samples.front());
    direction.rates.push_back(&rate);
    direction.peer_ids.insert(peer_id);
  };
  for (const auto& [ends, link] : links_) {
    add_rate(ends.first, "to", ends.second, link.rates[0]);
    add_rate(ends.second, "from", ends.first, link.rates[0]);
    add_rate(ends.second, "to", ends.first, link.rates[1]);
    add_rate(ends.first, "from", ends.second, link.rates[1]);
  }
  if (directions.empty()) return;
  std::vector<double> best_rates;
  for (const auto& [key, direction] : directions) best_rates.push_back(direction.best_bytes_per_second);
  const double median_rate = compute_median(best_rates);
  const auto is_slow = [&](double rate) { return rate * kSlowLinkFactor < median_rate; };
  const auto scattered_count = static_cast<double>(std::ranges::count_if(
      best_rates, [&](double rate) { return !is_slow(rate) && rate * kScatterFactor < median_rate; }));
  const bool is_overloaded =
      scattered_count > kOverloadedScatterFraction * static_cast<double>(best_rates.size());
  const auto count_slow_samples = [&](const Rate& rate) -> size_t {
    return std::ranges::find_if_not(rate.samples, is_slow) - rate.samples.begin();
  };
  LinkGraph graph =
      select_links([&](const Link& link) { return std::ranges::any_of(link.rates, count_slow_samples); });
  for (const CommonEnd& end : extract_common_ends(graph)) {
    size_t sample_count = 0;
    std::string reason;
    for (const std::string_view name : {"from", "to"}) {
      const Direction& direction = directions[{end.worker_id, name}];
      if (!is_slow(direction.best_bytes_per_second)) continue;
      for (const Rate* rate : direction.rates) sample_count += count_slow_samples(*rate);
      if (direction.peer_ids.size() < kMinimumBadLinkCount) continue;
      reason = fmt::format("its links {} {} carry at most {:.1f} MB/s; the median is {:.1f} MB/s", name,
                           describe_peers(direction.peer_ids), direction.best_bytes_per_second / 1e6,
                           median_rate / 1e6);
    }
    if (!reason.empty() &&
        sample_count >= (is_overloaded ? kOverloadedSlowSampleCount : kRequiredSlowSampleCount))
      findings.push_back({end.worker_id, proto::WORKER_DEFECT_SLOW_LINK, std::move(reason)});
  }
}

}  // namespace lockstep
