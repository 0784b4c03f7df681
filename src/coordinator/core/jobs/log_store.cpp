#include "coordinator/core/jobs/log_store.h"

namespace lockstep::coordinator {
namespace {

// A cursor holds the low bits of the epoch above the index of a chunk.
constexpr int kChunkIndexBitCount = 36;

size_t get_memory_size(const proto::LogChunk& chunk) {
  return sizeof(chunk) + sizeof(std::string) + chunk.text().size();
}

proto::LogChunk make_notice(std::string_view text) {
  proto::LogChunk notice;
  notice.set_is_standard_error(true);
  notice.set_text(fmt::format("lockstep: {}\n", text));
  return notice;
}

proto::LogChunk make_gap_notice(std::string_view cause) {
  return make_notice(fmt::format("output may be missing here: {}", cause));
}

}  // namespace

LogStore::LogStore(Revision epoch, const LogLimits& limits)
    : first_cursor_(epoch << kChunkIndexBitCount), limits_(limits) {}

void LogStore::append_chunk(JobId job_id, const proto::LogChunk& chunk) {
  Log& log = logs_[job_id];
  log.chunks.push_back(chunk);
  set_size(job_id, log, log.size_bytes + get_memory_size(chunk));
  while (log.size_bytes > limits_.job_size_bytes) drop_oldest_chunk(job_id);
  while (total_size_bytes_ > limits_.total_size_bytes) drop_oldest_chunk(jobs_by_log_size_.rbegin()->second);
}

void LogStore::append_notice(JobId job_id, std::string_view text) { append_chunk(job_id, make_notice(text)); }

void LogStore::append_gap_notice(JobId job_id, std::string_view cause) {
  append_chunk(job_id, make_gap_notice(cause));
}

proto::Logs LogStore::read_page(JobId job_id, uint64_t cursor) const {
  const bool is_own_cursor = cursor >> kChunkIndexBitCount == first_cursor_ >> kChunkIndexBitCount;
  uint64_t index = is_own_cursor ? cursor - first_cursor_ : 0;
  proto::Logs page;
  page.set_is_complete(true);
  if (const auto entry = logs_.find(job_id); entry != logs_.end()) {
    const Log& log = entry->second;
    if (index < log.dropped_chunk_count) {
      *page.add_chunks() = make_gap_notice(fmt::format(
          "{} log chunks were dropped at the coordinator's log size limit", log.dropped_chunk_count - index));
      index = log.dropped_chunk_count;
    }
    const uint64_t end_index = log.dropped_chunk_count + log.chunks.size();
    for (size_t size_bytes = 0; index < end_index && size_bytes < limits_.page_size_bytes; ++index) {
      const proto::LogChunk& chunk = log.chunks[index - log.dropped_chunk_count];
      *page.add_chunks() = chunk;
      size_bytes += get_memory_size(chunk);
    }
    page.set_is_complete(index >= end_index);
  }
  page.set_next_cursor(first_cursor_ + index);
  return page;
}

proto::Logs LogStore::read_tail(JobId job_id, size_t size_bytes) const {
  const auto entry = logs_.find(job_id);
  if (entry == logs_.end()) return {};
  const Log& log = entry->second;
  size_t index = log.chunks.size();
  for (size_t tail_size_bytes = 0; index > 0 && tail_size_bytes < size_bytes;) {
    tail_size_bytes += get_memory_size(log.chunks[--index]);
  }
  return read_page(job_id, first_cursor_ + log.dropped_chunk_count + index);
}

void LogStore::remove_log(JobId job_id) {
  if (const auto entry = logs_.extract(job_id)) set_size(job_id, entry.mapped(), 0);
}

void LogStore::drop_oldest_chunk(JobId job_id) {
  Log& log = logs_.at(job_id);
  set_size(job_id, log, log.size_bytes - get_memory_size(log.chunks.front()));
  log.chunks.pop_front();
  ++log.dropped_chunk_count;
}

void LogStore::set_size(JobId job_id, Log& log, size_t size_bytes) {
  jobs_by_log_size_.erase({log.size_bytes, job_id});
  total_size_bytes_ = total_size_bytes_ - log.size_bytes + size_bytes;
  log.size_bytes = size_bytes;
  if (size_bytes > 0) jobs_by_log_size_.emplace(size_bytes, job_id);
}

}  // namespace lockstep::coordinator
