#include "coordinator/core/jobs/timeline_store.h"

namespace lockstep::coordinator {

void TimelineStore::append_batch(JobId job_id, const proto::LogChunk& batch) {
  if (batch.text().size() > page_size_bytes_) return;
  entries_.push_back({job_id, batch});
  size_bytes_ += entries_.back().get_memory_size();
  for (; size_bytes_ > capacity_bytes_; ++dropped_count_) {
    size_bytes_ -= entries_.front().get_memory_size();
    entries_.pop_front();
  }
}

proto::Logs TimelineStore::read_page(JobId job_id, uint64_t cursor) const {
  proto::Logs page;
  uint64_t index = std::max(cursor, dropped_count_) - dropped_count_;
  for (size_t size_bytes = 0; index < entries_.size() && size_bytes < page_size_bytes_; ++index) {
    if (entries_[index].job_id != job_id) continue;
    *page.add_chunks() = entries_[index].batch;
    size_bytes += entries_[index].get_memory_size();
  }
  page.set_is_complete(index >= entries_.size());
  page.set_next_cursor(dropped_count_ + index);
  return page;
}

}  // namespace lockstep::coordinator
