#include "health/link_evidence.h"

#include <fmt/ranges.h>

#include <cmath>
#include <unordered_map>
#include <unordered_set>

#include "utilities/statistics.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportLifetime = 10s;
constexpr Duration kFailureLifetime = 30s;
constexpr double kLossDecaySeconds = 3;
constexpr double kLossyLinkFraction = 0.003;
constexpr double kMinimumLostPacketCount = 5;
/// One overflow of a queue drops one probe of each link, which alone would look like a loss of 50%.
constexpr double kMinimumLinkPacketCount = 5;
// journal/worker-health.md has the measurements of healthy workers that these thresholds exclude.
constexpr double kLossyWorkerFraction = 0.007;
constexpr double kSlowLinkFactor = 10;   ///< Relative to the median of the workers' best links.
constexpr double kSlowWorkerFactor = 5;  ///< Relative to the median of the links between other workers.
/// A test measures four links of each worker. An overload often makes two of them slow by chance.
constexpr size_t kMinimumSlowLinkCount = 3;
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
  const WorkerId peer_id{report.peer_worker_id()};
  Link& link = links_[std::minmax(reporter_id, peer_id)];
  if (link.state == proto::LINK_STATE_UNREACHABLE && report.state() == proto::LINK_STATE_REACHABLE)
    link.failure_time.reset();
  link.state = report.state();
  const double weight = std::exp(-to_seconds(now - link.report_time) / kLossDecaySeconds);
  link.packet_count = weight * link.packet_count + report.packet_count();
  link.lost_packet_count = weight * link.lost_packet_count + report.lost_packet_count();
  link.report_time = now;
  if (report.delivery_bytes_per_second() > 0) {
    link.bytes_per_second = report.delivery_bytes_per_second();
    link.rate_time = now;
  }
}

void LinkEvidence::record_failure(WorkerId reporter_id, WorkerId peer_id, Duration now) {
  links_[std::minmax(reporter_id, peer_id)].failure_time = now;
}

void LinkEvidence::remove_worker(WorkerId worker_id) {
  std::erase_if(links_, [&](const auto& entry) {
    return entry.first.first == worker_id || entry.first.second == worker_id;
  });
}

bool LinkEvidence::is_unanswered(WorkerId worker_id, WorkerId peer_id) const {
  const auto entry = links_.find(std::minmax(worker_id, peer_id));
  return entry != links_.end() && entry->second.state != proto::LINK_STATE_REACHABLE;
}

bool LinkEvidence::has_only_slow_links(WorkerId worker_id) const {
  const auto [own_rates, other_rates] = partition_rates(worker_id);
  return !own_rates.empty() && !other_rates.empty() &&
         std::ranges::max(own_rates) * kSlowWorkerFactor < compute_median(other_rates);
}

std::pair<std::vector<double>, std::vector<double>> LinkEvidence::partition_rates(WorkerId worker_id) const {
  std::pair<std::vector<double>, std::vector<double>> rates;
  for (const auto& [ends, link] : links_) {
    const bool is_own_link = ends.first == worker_id || ends.second == worker_id;
    if (link.bytes_per_second > 0)
      (is_own_link ? rates.first : rates.second).push_back(link.bytes_per_second);
  }
  return rates;
}

LinkGraph LinkEvidence::list_unreachable_links() const {
  return select_links([](const Link& link) { return link.state == proto::LINK_STATE_UNREACHABLE; });
}

std::vector<Finding> LinkEvidence::find_defects(Duration now) {
  std::unordered_set<WorkerId> worker_ids;
  for (auto& [ends, link] : links_) {
    if (link.failure_time && now - *link.failure_time > kFailureLifetime) link.failure_time.reset();
    if (now - link.rate_time > kReportLifetime) link.bytes_per_second = 0;
    if (now - link.report_time > kReportLifetime) link = {.failure_time = link.failure_time};
    worker_ids.insert({ends.first, ends.second});
  }
  std::erase_if(links_, [&](const auto& entry) {
    return !entry.second.failure_time && now - entry.second.report_time > kReportLifetime;
  });
  std::vector<Finding> findings;
  find_unanswered_links(worker_ids.size(), now, findings);
  find_lossy_links(worker_ids.size(), findings);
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
    if (end.peer_ids.size() < kMinimumBadLinkCount) {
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

void LinkEvidence::find_lossy_links(size_t worker_count, std::vector<Finding>& findings) const {
  const auto is_lossy = [](const Link& link) {
    return link.packet_count >= kMinimumLinkPacketCount &&
           std::round(link.lost_packet_count) > kLossyLinkFraction * link.packet_count;
  };
  for (const CommonEnd& end : find_outliers(select_links(is_lossy), worker_count)) {
    double packet_count = 0;
    double lost_packet_count = 0;
    for (const WorkerId peer_id : end.peer_ids) {
      packet_count += get_link(end.worker_id, peer_id).packet_count;
      lost_packet_count += get_link(end.worker_id, peer_id).lost_packet_count;
    }
    if (lost_packet_count < std::max(kMinimumLostPacketCount, kLossyWorkerFraction * packet_count)) continue;
    findings.push_back({end.worker_id, proto::WORKER_DEFECT_PACKET_LOSS,
                        fmt::format("its links to {} lose {:.1f}% of their packets",
                                    describe_peers(end.peer_ids), 100 * lost_packet_count / packet_count)});
  }
}

void LinkEvidence::find_slow_links(std::vector<Finding>& findings) const {
  std::unordered_map<WorkerId, double> best_rates;
  for (const auto& [ends, link] : links_) {
    if (link.bytes_per_second == 0) continue;
    for (const WorkerId worker_id : {ends.first, ends.second})
      best_rates[worker_id] = std::max(best_rates[worker_id], link.bytes_per_second);
  }
  if (best_rates.size() < kMinimumComparedWorkerCount) return;
  std::vector<double> rates;
  rates.reserve(best_rates.size());
  for (const auto& [worker_id, rate] : best_rates) rates.push_back(rate);
  const double median_rate = compute_median(std::move(rates));
  const auto is_slow = [&](const Link& link) {
    return link.bytes_per_second > 0 && link.bytes_per_second * kSlowLinkFactor < median_rate;
  };
  for (const CommonEnd& end : find_outliers(select_links(is_slow), best_rates.size())) {
    double rate = 0;
    for (const WorkerId peer_id : end.peer_ids)
      rate = std::max(rate, get_link(end.worker_id, peer_id).bytes_per_second);
    const auto [own_rates, other_rates] = partition_rates(end.worker_id);
    if (end.peer_ids.size() < std::min(own_rates.size(), kMinimumSlowLinkCount) || other_rates.empty())
      continue;
    // When the rates scatter widely, each worker's best one overstates a typical link.
    const double typical_rate = compute_median(other_rates);
    if (rate * kSlowWorkerFactor >= typical_rate) continue;
    findings.push_back({end.worker_id, proto::WORKER_DEFECT_SLOW_LINK,
                        fmt::format("its links to {} carry at most {:.1f} MB/s; the median is {:.1f} MB/s",
                                    describe_peers(end.peer_ids), rate / 1e6, typical_rate / 1e6)});
  }
}

}  // namespace lockstep
