// The timelines of gangs, in the leader's memory.
#pragma once

#include <deque>

#include "lockstep/types.h"
#include "proto/client.pb.h"

namespace lockstep::coordinator {

/// Keeps the most recent span batches of all jobs, without decoding them.
class TimelineStore {
 public:
  explicit TimelineStore(size_t capacity_bytes = size_t{64} << 20, size_t page_size_bytes = size_t{1} << 20)
      : capacity_bytes_(capacity_bytes), page_size_bytes_(page_size_bytes) {}

  /// Ignores a batch that exceeds a page.
  void append_batch(JobId job_id, const proto::LogChunk& batch);
  /// The page is_complete if no batch follows it.
  proto::Logs read_page(JobId job_id, uint64_t cursor) const;

 private:
  struct Entry {
    size_t get_memory_size() const { return sizeof(Entry) + sizeof(std::string) + batch.text().size(); }

    JobId job_id;
    proto::LogChunk batch;
  };

  size_t capacity_bytes_;
  size_t page_size_bytes_;
  std::deque<Entry> entries_;
  uint64_t dropped_count_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace lockstep::coordinator
