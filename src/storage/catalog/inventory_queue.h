// Spreads large inventories over several steps, so that the leader keeps sending its heartbeats.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/identifiers.h"

namespace lockstep::storage {

class InventoryQueue {
 public:
  static constexpr size_t kBytesPerStep = size_t{32} << 10;

  bool is_empty() const { return reports_.empty(); }
  void remove_worker(WorkerId worker_id) { reports_.erase(worker_id); }

  /// Returns false if the caller must apply `report` now. The reports of one worker keep their order.
  bool defer_report(WorkerId worker_id, const std::string& report, bool is_inventory) {
    if (reports_.contains(worker_id) || (is_inventory && applied_bytes_ >= kBytesPerStep)) {
      reports_[worker_id].push_back(report);
      return true;
    }
    if (is_inventory) applied_bytes_ += report.size();
    return false;
  }

  /// Passes the reports of one step to `apply_report(worker_id, report)`.
  template <typename Function>
  void begin_step(const Function& apply_report) {
    for (applied_bytes_ = 0; applied_bytes_ < kBytesPerStep && !reports_.empty();) {
      auto& [worker_id, reports] = *reports_.begin();
      applied_bytes_ += reports.front().size();
      apply_report(worker_id, reports.front());
      reports.pop_front();
      if (reports.empty()) reports_.erase(reports_.begin());
    }
  }

 private:
  std::map<WorkerId, std::deque<std::string>> reports_;
  size_t applied_bytes_ = 0;
};

}  // namespace lockstep::storage
