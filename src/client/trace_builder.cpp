#include "client/trace_builder.h"

#include <nlohmann/json.hpp>

#include "proto/runtime.pb.h"

namespace lockstep {
namespace {

std::string quote_text(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

bool is_consistent(const proto::SpanBatch& batch) {
  const int span_count = batch.name_indices_size();
  return batch.kinds_size() == span_count && batch.sequence_numbers_size() == span_count &&
         batch.start_offsets_microseconds_size() == span_count &&
         batch.durations_microseconds_size() == span_count &&
         std::ranges::all_of(batch.name_indices(),
                             [&](uint32_t index) { return std::cmp_less(index, batch.names_size()); });
}

/// `track_kind` is "process" or "thread".
void append_track_name(std::string_view track_kind, size_t process_id, size_t thread_id,
                       const std::string& name, std::string& json) {
  json += fmt::format(R"({{"ph":"M","name":"{}_name","pid":{},"tid":{},"args":{{"name":{}}}}},)"
                      "\n",
                      track_kind, process_id, thread_id, quote_text(name));
}

}  // namespace

Status TraceBuilder::add_batch(const proto::LogChunk& chunk) {
  proto::SpanBatch batch;
  if (!batch.ParseFromString(chunk.text()) || !is_consistent(batch))
    return make_error(ErrorCode::kDataLoss, "rank {} sent a malformed SpanBatch", chunk.process_index());
  const size_t first_name_index = quoted_names_.size();
  for (const std::string& name : batch.names()) {
    quoted_names_.push_back(quote_text(name));
    quoted_names_.push_back(quote_text("wait " + name));
  }
  std::vector<Span>& spans = spans_by_node_and_rank_[{chunk.stage_index(), chunk.attempt_number(),
                                                      batch.node_index()}][chunk.process_index()];
  uint64_t start_microseconds = 0;
  for (int index = 0; index < batch.name_indices_size(); ++index) {
    start_microseconds += batch.start_offsets_microseconds(index);
    first_start_microseconds_ = std::min(first_start_microseconds_, start_microseconds);
    const proto::SpanBatch::Kind kind = batch.kinds(index);
    spans.push_back({first_name_index + size_t{2} * batch.name_indices(index) +
                         (kind == proto::SpanBatch::KIND_WAIT ? 1 : 0),
                     batch.sequence_numbers(index), start_microseconds, batch.durations_microseconds(index),
                     kind == proto::SpanBatch::KIND_REQUEST});
  }
  return {};
}

void TraceBuilder::append_rank_events(size_t process_id, uint32_t rank, std::vector<Span>& spans,
                                      std::string& json) {
  struct RequestTrack {
    size_t thread_id;
    uint64_t end_microseconds;
  };
  // Of two spans with one start, the enclosing one is first.
  std::ranges::stable_sort(spans, {}, [](const Span& span) {
    return std::pair(span.start_microseconds, ~span.duration_microseconds);
  });
  const size_t call_thread_id = ++last_track_id_;
  append_track_name("thread", process_id, call_thread_id, fmt::format("rank {}", rank), json);
  std::vector<RequestTrack> request_tracks;
  for (const Span& span : spans) {
    size_t thread_id = call_thread_id;
    if (span.is_request) {
      auto track = std::ranges::find_if(request_tracks, [&](const RequestTrack& candidate) {
        return candidate.end_microseconds <= span.start_microseconds;
      });
      if (track == request_tracks.end()) {
        track = request_tracks.insert(track, {++last_track_id_, 0});
        append_track_name("thread", process_id, track->thread_id, fmt::format("rank {} requests", rank),
                          json);
      }
      track->end_microseconds = span.start_microseconds + span.duration_microseconds;
      thread_id = track->thread_id;
    }
    json += fmt::format(R"({{"ph":"X","name":{},"pid":{},"tid":{},"ts":{},"dur":{})",
                        quoted_names_[span.name_index], process_id, thread_id,
                        span.start_microseconds - first_start_microseconds_, span.duration_microseconds);
    if (span.sequence_number != 0)
      json += fmt::format(R"(,"args":{{"sequence_number":{}}})", span.sequence_number);
    json += "},\n";
  }
}

Result<std::string> TraceBuilder::format_json(const JobInfo& job) {
  if (spans_by_node_and_rank_.empty()) {
    return make_error(
        ErrorCode::kNotFound,
        "job {} has no timeline: none of its gangs has recorded a span, or the spans were lost in a "
        "failover or replaced by those of later jobs",
        job.job_id);
  }
  std::string json = fmt::format(R"({{"otherData":{{"start_unix_microseconds":{}}},"traceEvents":[)"
                                 "\n",
                                 first_start_microseconds_);
  for (auto& [node, spans_by_rank] : spans_by_node_and_rank_) {
    const size_t process_id = ++last_track_id_;
    const std::string stage_name =
        node.stage_index < job.stages.size() ? job.stages[node.stage_index].name : "";
    append_track_name(
        "process", process_id, process_id,
        fmt::format("{}, attempt {}, node {}", stage_name, node.attempt_number, node.node_index), json);
    for (auto& [rank, spans] : spans_by_rank) append_rank_events(process_id, rank, spans, json);
  }
  json.replace(json.rfind(','), std::string::npos, "]}\n");
  return json;
}

}  // namespace lockstep
