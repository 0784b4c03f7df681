// The spans of one rank's timeline (docs/timeline.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lockstep/types.h"

namespace lockstep {

enum class SpanKind : uint8_t {
  kCall,     ///< A blocking call, or a span that the program named.
  kWait,     ///< A call of Request::wait.
  kRequest,  ///< The execution of a Request, which overlaps the rank's other spans.
};

struct SpanBatch {
  struct Span {
    uint32_t name_index;
    SpanKind kind;
    uint64_t sequence_number;  ///< Of the collective, or 0.
    TimePoint start_time;
    TimePoint end_time;
  };

  std::map<std::string, uint32_t, std::less<>> name_indices;
  std::vector<Span> spans;
};

using SpanSink = std::function<void(const SpanBatch&)>;

/// Passes spans to a sink, in about one batch a second. The spans beyond `maximum_batch_size` are replaced by
/// one named kOmittedName. Only the caller's thread uses it.
class TimelineRecorder {
 public:
  static constexpr Duration kBatchInterval = std::chrono::seconds(1);
  static constexpr size_t kMaximumNameSizeBytes = 64;
  static constexpr std::string_view kOmittedName = "spans omitted";

  /// Records nothing if `sink` is empty.
  TimelineRecorder(SpanSink sink, size_t maximum_batch_size)
      : sink_(std::move(sink)), maximum_batch_size_(maximum_batch_size) {}

  /// Returns the time, or nothing if a span would be omitted, so that fast collectives avoid the precise
  /// clock.
  std::optional<TimePoint> get_start_time() const;
  void record_span(std::string_view name, SpanKind kind, uint64_t sequence_number, TimePoint start_time,
                   TimePoint end_time);
  void flush_spans(TimePoint now);

 private:
  bool is_full() const { return batch_.spans.size() >= maximum_batch_size_; }
  uint32_t get_name_index(std::string_view name);

  SpanSink sink_;
  size_t maximum_batch_size_;
  SpanBatch batch_;
  TimePoint flush_time_ = Clock::now() + kBatchInterval;
};

}  // namespace lockstep
