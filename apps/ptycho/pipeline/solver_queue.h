// Makes the scans of a pipeline take their turns in the solver (journal/consecutive-scans.md).
#pragma once

#include <algorithm>
#include <condition_variable>
#include <map>

namespace lockstep::ptycho {

/// Thread-safe.
class SolverQueue {
 public:
  explicit SolverQueue(uint32_t concurrent_scan_count) : concurrent_scan_count_(concurrent_scan_count) {}

  /// One scan whose job has not ended.
  class Entry {
   public:
    Entry(SolverQueue& queue, double creation_time, bool is_input_complete) : queue_(queue) {
      const std::lock_guard lock(queue_.mutex_);
      position_ = queue_.is_input_complete_.emplace(creation_time, is_input_complete);
    }

    Entry(const Entry&) = delete;

    ~Entry() {
      const std::lock_guard lock(queue_.mutex_);
      queue_.is_input_complete_.erase(position_);
      queue_.entry_removed_.notify_all();
    }

    /// Returns whether wait_for_turn can block.
    bool may_wait() const {
      const std::lock_guard lock(queue_.mutex_);
      return is_behind_other_scans();
    }

    /// Call it once the scan's input is complete. It overtakes a scan whose input stays incomplete.
    void wait_for_turn() {
      std::unique_lock lock(queue_.mutex_);
      position_->second = true;
      queue_.entry_removed_.wait_for(lock, kIncompleteInputTimeout, [&] { return !is_behind_other_scans(); });
      queue_.entry_removed_.wait(lock, [&] {
        return std::count_if(queue_.is_input_complete_.begin(), position_,
                             [](const auto& entry) { return entry.second; }) < queue_.concurrent_scan_count_;
      });
    }

   private:
    static constexpr std::chrono::seconds kIncompleteInputTimeout{5};

    bool is_behind_other_scans() const {
      return std::distance(queue_.is_input_complete_.begin(), position_) >= queue_.concurrent_scan_count_;
    }

    SolverQueue& queue_;
    std::multimap<double, bool>::iterator position_;
  };

 private:
  const int64_t concurrent_scan_count_;
  std::mutex mutex_;
  std::condition_variable entry_removed_;
  std::multimap<double, bool> is_input_complete_;  ///< By the creation time of the scan.
};

}  // namespace lockstep::ptycho
