#include "ptycho/gateway/compression_queue.h"

#include <algorithm>

#include "ptycho/gateway/message_encoder.h"
#include "utilities/core_count.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {
namespace {

/// Enough for 8 GB/s of the frames that compress most slowly.
constexpr uint32_t kMaximumDefaultThreadCount = 8;
/// An older message shows a backlog, so recompression must not delay it further.
constexpr double kMaximumRecompressionDelaySeconds = 0.01;
constexpr size_t kMaximumSparePayloadCount = 64;
constexpr Duration kAppendTimeout = std::chrono::milliseconds(50);

}  // namespace

CompressionQueue::CompressionQueue(const CaptureOptions& options, Spool& spool)
    : options_(options), spool_(spool) {
  const uint32_t thread_count = options.compression_thread_count > 0
                                    ? options.compression_thread_count
                                    : std::clamp(count_usable_cores() / 2, 1U, kMaximumDefaultThreadCount);
  for (uint32_t index = 0; index < thread_count; ++index)
    threads_.emplace_back([this] { compress_entries(); });
  threads_.emplace_back([this] { append_entries(); });
}

CompressionQueue::~CompressionQueue() {
  const std::lock_guard lock(mutex_);
  is_destroyed_ = true;
  entry_pushed_.notify_all();
  entry_encoded_.notify_all();
}

void CompressionQueue::push_messages(MessageBatch batch) {
  if (batch.messages.empty()) return;
  std::unique_lock lock(mutex_);
  statistics_.message_count += batch.messages.size();
  statistics_.queued_message_count += batch.messages.size();
  statistics_.received_bytes += batch.size_bytes;
  const size_t size_bytes = batch.size_bytes + batch.messages.size() * sizeof(Entry);
  size_bytes_ += size_bytes;
  entries_.push_back({.arrival_time = get_unix_time(), .batch = std::move(batch), .size_bytes = size_bytes});
  lock.unlock();
  entry_pushed_.notify_one();
}

bool CompressionQueue::wait_for_space(Duration timeout) {
  std::unique_lock lock(mutex_);
  return size_reduced_.wait_for(lock, timeout, [this] { return size_bytes_ <= options_.queue_size_bytes; });
}

bool CompressionQueue::wait_until_empty(Duration timeout) {
  std::unique_lock lock(mutex_);
  return size_reduced_.wait_for(lock, timeout, [this] { return entries_.empty(); });
}

CaptureStatistics CompressionQueue::get_statistics() const {
  const std::lock_guard lock(mutex_);
  CaptureStatistics statistics = statistics_;
  statistics.is_queue_full = size_bytes_ > options_.queue_size_bytes;
  statistics.spooled_until_time = entries_.empty() ? get_unix_time() : entries_.front().arrival_time;
  return statistics;
}

void CompressionQueue::compress_entries() {
  MessageEncoder encoder(options_);
  std::unique_lock lock(mutex_);
  while (true) {
    entry_pushed_.wait(lock, [this] { return is_destroyed_ || claimed_entry_count_ < entries_.size(); });
    if (is_destroyed_) return;
    Entry& entry = entries_[claimed_entry_count_++];
    entry.encoded_messages.resize(entry.batch.messages.size());
    for (size_t index = 0; index < entry.encoded_messages.size() && !spare_payloads_.empty(); ++index) {
      entry.encoded_messages[index].payload = std::move(spare_payloads_.back());
      spare_payloads_.pop_back();
    }
    lock.unlock();

    size_t size_bytes = 0;
    for (size_t index = 0; index < entry.encoded_messages.size(); ++index) {
      EncodedMessage& message = entry.encoded_messages[index];
      // The controller recognizes the copies of two subscribers by their equal bytes.
      const bool is_recompressing =
          !options_.subscribes && get_unix_time() < entry.arrival_time + kMaximumRecompressionDelaySeconds;
      message.kind = encoder.encode_message(entry.batch.messages[index], is_recompressing, message.payload);
      size_bytes += message.payload.capacity() + sizeof(Entry);
    }
    entry.batch = {};

    lock.lock();
    size_bytes_ += size_bytes - std::exchange(entry.size_bytes, size_bytes);
    entry.is_encoded = true;
    if (&entry == &entries_.front()) entry_encoded_.notify_one();
    size_reduced_.notify_all();
  }
}

void CompressionQueue::append_entries() {
  std::unique_lock lock(mutex_);
  while (true) {
    entry_encoded_.wait(
        lock, [this] { return is_destroyed_ || (!entries_.empty() && entries_.front().is_encoded); });
    if (is_destroyed_) return;
    Entry& entry = entries_.front();
    lock.unlock();
    for (const EncodedMessage& message : entry.encoded_messages) {
      if (!append_message(message, entry.arrival_time)) return;
    }
    lock.lock();
    for (EncodedMessage& message : entry.encoded_messages) {
      if (spare_payloads_.size() < kMaximumSparePayloadCount)
        spare_payloads_.push_back(std::move(message.payload));
    }
    statistics_.queued_message_count -= entry.encoded_messages.size();
    size_bytes_ -= entry.size_bytes;
    --claimed_entry_count_;
    entries_.pop_front();
    size_reduced_.notify_all();
  }
}

bool CompressionQueue::append_message(const EncodedMessage& message, double arrival_time) {
  // The spool's statistics report the cause of a failure.
  while (!spool_.append_record(message.kind, arrival_time, to_bytes(message.payload), kAppendTimeout).ok()) {
    if (is_destroyed_) return false;
  }
  return true;
}

}  // namespace lockstep::ptycho
