// The output of jobs' processes, in the leader's memory.
#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "lockstep/types.h"
#include "metadata/transaction.h"
#include "proto/client.pb.h"

namespace lockstep::coordinator {

struct LogLimits {
  size_t job_size_bytes = size_t{64} << 20;
  size_t total_size_bytes = size_t{256} << 20;
  size_t page_size_bytes = size_t{4} << 20;
};

/// At a limit, the largest log loses its oldest chunks. A reader is told how many it has missed.
class LogStore {
 public:
  explicit LogStore(Revision epoch, const LogLimits& limits = {});

  void append_chunk(JobId job_id, const proto::LogChunk& chunk);
  /// Appends a line of Lockstep's own.
  void append_notice(JobId job_id, std::string_view text);
  /// Tells readers that output may be missing before this point of the log.
  void append_gap_notice(JobId job_id, std::string_view cause);
  /// The page is_complete if no chunk follows it. A cursor of another leader reads from the beginning.
  proto::Logs read_page(JobId job_id, uint64_t cursor) const;
  /// Returns the last chunks, with about `size_bytes` in total.
  proto::Logs read_tail(JobId job_id, size_t size_bytes) const;
  void remove_log(JobId job_id);

 private:
  struct Log {
    std::deque<proto::LogChunk> chunks;
    uint64_t dropped_chunk_count = 0;
    size_t size_bytes = 0;
  };

  void drop_oldest_chunk(JobId job_id);
  void set_size(JobId job_id, Log& log, size_t size_bytes);

  const uint64_t first_cursor_;
  const LogLimits limits_;
  std::unordered_map<JobId, Log> logs_;
  std::set<std::pair<size_t, JobId>> jobs_by_log_size_;
  size_t total_size_bytes_ = 0;
};

}  // namespace lockstep::coordinator
