// Routes the events of attempts and workers to stages.
#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "common/identifiers.h"

namespace lockstep::coordinator {

class StageController;

class AttemptIndex {
 public:
  void add_attempt(AttemptId attempt_id, StageController& stage) { stages_[attempt_id] = &stage; }
  void remove_attempt(AttemptId attempt_id) { stages_.erase(attempt_id); }
  /// Returns nullptr for an unknown attempt.
  StageController* find_stage(AttemptId attempt_id) const {
    const auto entry = stages_.find(attempt_id);
    return entry == stages_.end() ? nullptr : entry->second;
  }

  /// Records that the attempt may have processes on the worker.
  void add_placement(AttemptId attempt_id, WorkerId worker_id) { placements_[worker_id].insert(attempt_id); }
  void remove_placement(AttemptId attempt_id, WorkerId worker_id) {
    placements_[worker_id].erase(attempt_id);
  }
  std::vector<AttemptId> list_attempts(WorkerId worker_id) const {
    const auto entry = placements_.find(worker_id);
    if (entry == placements_.end()) return {};
    return {entry->second.begin(), entry->second.end()};
  }

 private:
  std::unordered_map<AttemptId, StageController*> stages_;
  std::unordered_map<WorkerId, std::set<AttemptId>> placements_;
};

}  // namespace lockstep::coordinator
