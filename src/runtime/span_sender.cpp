#include "runtime/span_sender.h"

#include "collectives/topology.h"

namespace lockstep {
namespace {

/// `clock_offset` converts a TimePoint to the time since the Unix epoch.
std::string encode_batch(const SpanBatch& batch, uint32_t node_index, Duration clock_offset) {
  proto::SpanBatch encoded;
  encoded.set_node_index(node_index);
  for (size_t count = batch.name_indices.size(); count > 0; --count) encoded.add_names();
  for (const auto& [name, index] : batch.name_indices) encoded.set_names(static_cast<int>(index), name);
  const auto to_microseconds = [&](TimePoint time) {
    return (time.time_since_epoch() + clock_offset) / std::chrono::microseconds(1);
  };
  int64_t previous_start = 0;
  for (const SpanBatch::Span& span : batch.spans) {
    const int64_t start = to_microseconds(span.start_time);
    encoded.add_name_indices(span.name_index);
    encoded.add_kinds(static_cast<proto::SpanBatch::Kind>(span.kind));
    encoded.add_sequence_numbers(span.sequence_number);
    encoded.add_start_offsets_microseconds(start - std::exchange(previous_start, start));
    encoded.add_durations_microseconds(to_microseconds(span.end_time) - start);
  }
  return encoded.SerializeAsString();
}

}  // namespace

SpanSink create_span_sender(WorkerChannel& channel, const proto::StartRank& command) {
  const collectives::Topology topology(command.rank(),
                                       {command.node_rank_counts().begin(), command.node_rank_counts().end()},
                                       command.host_rank_count());
  const char* records_all_ranks = std::getenv("LOCKSTEP_TIMELINE_ALL_RANKS");
  if (topology.local_rank != 0 && (!records_all_ranks || std::string_view(records_all_ranks) != "1"))
    return {};
  const Duration clock_offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  return [&channel, node_index = topology.node_index, clock_offset](const SpanBatch& batch) {
    proto::ProcessMessage message;
    message.set_span_batch(encode_batch(batch, node_index, clock_offset));
    // The timeline is advisory, and the next request reports a broken socket.
    static_cast<void>(channel.send_message(message));
  };
}

}  // namespace lockstep
