// Runs the rounds of a reconstruction with its checkpoints, previews and progress reports.
#pragma once

#include "ptycho/solver/rounds/previews.h"

namespace lockstep::ptycho {

/// Attributes all elapsed time to named phases.
class PhaseTimer {
 public:
  /// Adds the time since the previous call to `phase`.
  void end_phase(const std::string& phase) {
    const TimePoint now = Clock::now();
    seconds_[phase] += to_seconds(now - std::exchange(phase_start_, now));
  }

  /// Adds the times of the rounds of one reconstruction. Their waits are not part of "compute".
  void add_statistics(const RoundStatistics& statistics) {
    for (const auto& [name, seconds] : statistics.get_seconds()) seconds_[name] += seconds;
    const double wait_seconds = to_seconds(statistics.object_wait + statistics.probe_wait);
    seconds_["collectives"] += wait_seconds;
    seconds_["compute"] -= wait_seconds;
  }

  const std::map<std::string, double>& get_seconds() const { return seconds_; }

 private:
  TimePoint phase_start_ = Clock::now();
  std::map<std::string, double> seconds_{{"checkpoint", 0}};
};

/// Lets the rounds of one window of the live schedule report on the whole scan.
struct ScanReporting {
  ScanPreview* preview = nullptr;
  std::function<void(Progress&)> edit_progress;
};

/// Collective. Runs the remaining rounds of a `reconstruction` that has been started or resumed.
Status run_rounds(Gang& gang, const NodeState& state, Reconstruction& reconstruction, PhaseTimer& timer,
                  const ScanReporting& reporting = {});

}  // namespace lockstep::ptycho
