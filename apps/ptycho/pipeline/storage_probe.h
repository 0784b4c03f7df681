// Detects a controller whose worker reaches the coordinators, but not the storage of the other workers.
#pragma once

#include <future>
#include <mutex>
#include <set>

#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

/// Writes one record to the cluster when operations are slow or time out. Thread-safe.
class StorageProbe {
 public:
  /// The references must stay valid.
  StorageProbe(Client& client, const PipelineOptions& options) : client_(client), options_(options) {}

  /// Returns the value for handle_operation_ended.
  TimePoint handle_operation_started();
  void handle_operation_ended(TimePoint start_time, const Status& status);
  /// Returns an error if the write has timed out although enough other workers are live. Never blocks.
  Status check_storage();

 private:
  Status write_record() const;

  Client& client_;
  const PipelineOptions& options_;
  std::mutex mutex_;
  std::multiset<TimePoint> start_times_;  ///< Of the running operations.
  bool has_timeout_ = false;              ///< Since the latest write began.
  TimePoint next_write_time_;
  std::future<Status> write_;
};

}  // namespace lockstep::ptycho
