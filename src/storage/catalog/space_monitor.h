// The used and free storage space of each worker, and the warnings that precede its exhaustion.
#pragma once

#include <deque>
#include <map>

#include "common/identifiers.h"
#include "proto/storage_control.pb.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::storage {

/// Whether a worker should get new replicas only if no other worker can.
bool is_nearly_full(const wire::DiskUsage& usage);

class SpaceMonitor {
 public:
  void set_usage(WorkerId worker_id, const wire::DiskUsage& usage, Duration uptime);
  void remove_worker(WorkerId worker_id) { spaces_.erase(worker_id); }

  /// Zero for a worker that is not connected.
  StorageSpace get_space(WorkerId worker_id) const;
  std::vector<std::string> list_warnings(Duration uptime) const;
  void add_metrics(std::map<std::string, double>& metrics, Duration uptime) const;

 private:
  struct GrowthInterval {
    Duration start_time{};
    int64_t growth_bytes = 0;
  };

  uint64_t sum_free_bytes() const;
  std::vector<uint32_t> list_low_space_workers() const;

  std::map<WorkerId, StorageSpace> spaces_;
  std::deque<GrowthInterval> growth_intervals_;  ///< Of all workers together, oldest first.
};

}  // namespace lockstep::storage
