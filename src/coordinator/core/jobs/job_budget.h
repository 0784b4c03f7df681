// Bounds the memory and the metadata that all active jobs together need (docs/formats/client-protocol.md).
#pragma once

#include <map>

#include "proto/records.pb.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::coordinator {

/// A job may take half of what remains, so that large jobs leave room for small ones.
class JobBudget {
 public:
  explicit JobBudget(const StorageCatalog& catalog) : catalog_(catalog) {}

  /// Returns kResourceExhausted if the job does not fit.
  Status check_job(const proto::JobRecord& record) const;
  void add_job(const proto::JobRecord& record);
  void remove_job(JobId job_id);

 private:
  struct Usage {
    size_t task_count = 0;
    size_t record_size_bytes = 0;
  };

  Usage measure_job(const proto::JobRecord& record) const;

  const StorageCatalog& catalog_;
  std::map<JobId, Usage> usages_;
  Usage total_;
};

}  // namespace lockstep::coordinator
