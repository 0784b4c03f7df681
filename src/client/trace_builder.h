// The conversion of a job's span batches to the Trace Event Format (docs/timeline.md).
#pragma once

#include <map>

#include "lockstep/job_info.h"
#include "proto/common.pb.h"

namespace lockstep {

/// Each node of each attempt becomes a process. Each rank becomes one thread for its calls, and as many as
/// its concurrent requests need, because the spans of a thread must nest.
class TraceBuilder {
 public:
  Status add_batch(const proto::LogChunk& chunk);
  /// Returns kNotFound if there is no span.
  Result<std::string> format_json(const JobInfo& job);

 private:
  struct NodeKey {
    uint32_t stage_index;
    uint32_t attempt_number;
    uint32_t node_index;

    friend auto operator<=>(const NodeKey&, const NodeKey&) = default;
  };

  struct Span {
    size_t name_index;
    uint64_t sequence_number;
    uint64_t start_microseconds;
    uint64_t duration_microseconds;
    bool is_request;
  };

  void append_rank_events(size_t process_id, uint32_t rank, std::vector<Span>& spans, std::string& json);

  std::vector<std::string> quoted_names_;
  std::map<NodeKey, std::map<uint32_t, std::vector<Span>>> spans_by_node_and_rank_;
  uint64_t first_start_microseconds_ = UINT64_MAX;
  size_t last_track_id_ = 0;  ///< Perfetto expects processes and threads to have distinct identifiers.
};

}  // namespace lockstep
