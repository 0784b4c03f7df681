#include "worker/server/node_profiler.h"

#include <algorithm>
#include <cmath>

#include "common/profile.h"

namespace lockstep {

NodeProfiler::NodeProfiler(uint32_t worker_id, uint32_t rank_count, double core_count) {
  profile_.set_worker_id(worker_id);
  profile_.set_rank_count(rank_count);
  profile_.set_core_count(core_count);
}

void NodeProfiler::start_usage() {
  if (initial_ticks_) return;
  slot_time_ = Clock::now();
  initial_ticks_ = read_machine_ticks();
}

void NodeProfiler::add_rank(const proto::RankProfile& rank, bool is_first_rank) {
  finish_time_ = Clock::now();
  const proto::TimeUsage& usage = rank.usage();
  const auto is_plausible = [](double value) { return value >= 0 && value <= 1e30; };
  if (std::ranges::all_of(
          std::array{usage.cpu_seconds(), usage.communication_seconds(), usage.polling_seconds(),
                     usage.storage_seconds(), usage.run_queue_seconds(), usage.work_amount()},
          is_plausible)) {
    add_usage(usage, 1, *profile_.mutable_usage());
  }
  for (const proto::PhaseEnd& phase : rank.phases()) {
    if (!is_first_rank || profile_.phases_size() == kMaximumPhaseCount) break;
    if (phase.name().empty() || !is_plausible(phase.seconds())) continue;
    proto::PhaseEnd& entry = *profile_.add_phases();
    entry.set_name(phase.name().substr(0, kMaximumPhaseNameSizeBytes));
    entry.set_seconds(std::clamp(phase.seconds() - to_seconds(start_time_.time_since_epoch()), 0.0,
                                 to_seconds(finish_time_ - start_time_)));
  }
}

proto::NodeProfile NodeProfiler::get_profile() const {
  proto::NodeProfile profile = profile_;
  profile.set_elapsed_seconds(std::max(0.0, to_seconds(finish_time_ - slot_time_)));
  profile.add_phases()->set_seconds(to_seconds(finish_time_ - start_time_));
  if (!initial_ticks_) return profile;
  const MachineTicks ticks = read_machine_ticks();
  const double stolen_ticks = ticks.stolen - initial_ticks_->stolen;
  if (stolen_ticks > 0)
    profile.set_stolen_fraction(stolen_ticks /
                                (stolen_ticks + std::max(0.0, ticks.busy - initial_ticks_->busy)));
  return profile;
}

}  // namespace lockstep
