#include "coordinator/core/membership/worker_reachability.h"

#include <algorithm>
#include <utility>

namespace lockstep::coordinator {
namespace {

constexpr Duration kProbeLifetime = std::chrono::milliseconds(1500);
constexpr Duration kProbeInterval = std::chrono::milliseconds(400);
/// An overloaded leader answers some probes in this time.
constexpr Duration kMinimumCutOffDuration = std::chrono::seconds(1);
/// Longer than the directory shows the probes that preceded an election.
constexpr int kRequiredSampleCount = 8;
constexpr Duration kResignationLifetime = std::chrono::minutes(10);

}  // namespace

std::optional<proto::Datagram> WorkerReachability::handle_datagram(const proto::Datagram& datagram,
                                                                   TimePoint now) {
  if (datagram.has_answer()) workers_[datagram.answer().target().worker_id()].answer_time = now;
  if (!datagram.has_leader_probe()) return std::nullopt;
  Worker& worker = workers_[datagram.leader_probe().worker_id()];
  if (!datagram.leader_probe().is_cut_off()) {
    worker.last_cut_off_time = TimePoint::min();
    return std::nullopt;
  }
  if (std::exchange(worker.last_cut_off_time, now) < now - kProbeLifetime) worker.first_cut_off_time = now;
  return make_probe(datagram.leader_probe().worker_id(), now);
}

std::optional<proto::Datagram> WorkerReachability::make_probe(uint32_t worker_id, TimePoint now) const {
  const auto worker = workers_.find(worker_id);
  if (worker != workers_.end() && worker->second.answer_time > now - kProbeInterval) return std::nullopt;
  proto::Datagram datagram;
  datagram.mutable_probe()->mutable_target()->set_worker_id(worker_id);
  return datagram;
}

void WorkerReachability::record_resignation(uint32_t live_worker_count, TimePoint now) {
  resignation_worker_count_ = live_worker_count;
  resignation_time_ = now;
}

uint32_t WorkerReachability::count_cut_off_workers(TimePoint now) const {
  return std::ranges::count_if(workers_, [&](const auto& entry) {
    const Worker& worker = entry.second;
    return std::min(worker.answer_time, worker.last_cut_off_time) >= now - kProbeLifetime &&
           worker.last_cut_off_time - worker.first_cut_off_time >= kMinimumCutOffDuration;
  });
}

uint32_t WorkerReachability::count_reachable_workers(TimePoint now) const {
  const uint32_t cut_off_count = count_cut_off_workers(now);
  if (cut_off_count == 0) return 0;
  const uint32_t answer_count = std::ranges::count_if(
      workers_, [&](const auto& entry) { return entry.second.answer_time >= now - kProbeLifetime; });
  if (resignation_time_ < now - kResignationLifetime) return answer_count;
  // A worker may answer this coordinator and yet be unable to connect to it, which only its term has shown.
  return std::max(cut_off_count, std::min(answer_count, resignation_worker_count_));
}

bool StandbyComparison::add_sample(const WorkerCounts& counts) {
  // A leader that still gains workers is slow, not cut off.
  if (counts.live_count > maximum_live_count_) sample_count_ = 0;
  maximum_live_count_ = counts.standby_count == 0 ? 0 : std::max(maximum_live_count_, counts.live_count);
  if (sample_count_ == 0) first_counts_ = counts;
  // So is one that hears different workers in turn. Workers that it has ceased to hear do not count.
  const uint64_t heard_count = counts.live_count + (counts.return_count - first_counts_.return_count);
  sample_count_ = counts.standby_count > heard_count ? sample_count_ + 1 : 0;
  return sample_count_ >= kRequiredSampleCount;
}

}  // namespace lockstep::coordinator
