#include "runtime/rank_profiler.h"

#include <cmath>
#include <ctime>

#include "common/profile.h"
#include "common/run_queue_time.h"

namespace lockstep {

void RankProfiler::end_phase(std::string_view name) {
  if (name.empty()) return;
  name = name.substr(0, kMaximumPhaseNameSizeBytes);
  auto& phases = *profile_.mutable_phases();
  if (phases.empty() || phases.rbegin()->name() != name) {
    if (phases.size() == kMaximumPhaseCount) return;
    phases.Add()->set_name(std::string(name));
  }
  phases.rbegin()->set_seconds(to_seconds(Clock::now().time_since_epoch()));
}

void RankProfiler::add_work(double work_amount) {
  if (std::isfinite(work_amount) && work_amount > 0) work_amount_ += work_amount;
}

proto::RankProfile RankProfiler::get_profile() const {
  proto::RankProfile profile = profile_;
  *profile.mutable_usage() = measure_usage();
  proto::TimeUsage& usage = *profile.mutable_usage();
  add_usage(initial_usage_, -1, usage);
  // The collectives measure wall time, which includes the waits for a core.
  if (usage.run_queue_seconds() > 0) {
    const double cpu_fraction = usage.cpu_seconds() / (usage.cpu_seconds() + usage.run_queue_seconds());
    usage.set_communication_seconds(cpu_fraction * usage.communication_seconds());
    usage.set_polling_seconds(cpu_fraction * usage.polling_seconds());
  }
  return profile;
}

proto::TimeUsage RankProfiler::measure_usage() const {
  const CollectiveTime collectives = communicator_.get_collective_time();
  proto::TimeUsage usage;
  usage.set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  usage.set_communication_seconds(to_seconds(collectives.working));
  usage.set_polling_seconds(to_seconds(collectives.polling));
  usage.set_storage_seconds(to_seconds(channel_.get_storage_wait()));
  usage.set_run_queue_seconds(to_seconds(read_run_queue_time()));
  usage.set_work_amount(work_amount_);
  return usage;
}

}  // namespace lockstep
