// Measures where the time of one rank goes (docs/explain.md).
#pragma once

#include "collectives/communicator_factory.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Only the thread that runs the gang's function uses it.
class RankProfiler {
 public:
  RankProfiler(const WorkerChannel& channel, RuntimeCommunicator& communicator)
      : channel_(channel), communicator_(communicator), initial_usage_(measure_usage()) {}

  /// The first call discards the usage so far, but not the phases.
  void exclude_loading() {
    if (!std::exchange(has_loaded_, true)) initial_usage_ = measure_usage();
  }
  void end_phase(std::string_view name);
  void add_work(double work_amount);
  proto::RankProfile get_profile() const;

 private:
  proto::TimeUsage measure_usage() const;

  const WorkerChannel& channel_;
  RuntimeCommunicator& communicator_;
  double work_amount_ = 0;
  bool has_loaded_ = false;
  proto::TimeUsage initial_usage_;
  proto::RankProfile profile_;
};

}  // namespace lockstep
