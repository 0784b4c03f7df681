// Compresses received messages in parallel, and appends them to a spool in their order of arrival.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "ptycho/gateway/detector_capture.h"
#include "ptycho/gateway/detector_connection.h"

namespace lockstep::ptycho {

/// Thread-safe. `options` and `spool` must outlive it. Destruction discards the queued messages.
/// A separate thread appends, so that messages wait in compressed form while the disk stalls.
class CompressionQueue {
 public:
  CompressionQueue(const CaptureOptions& options, Spool& spool);
  ~CompressionQueue();

  /// Gives the messages the current time as their arrival_time. Never blocks.
  void push_messages(MessageBatch batch);
  /// Returns whether, within `timeout`, the queue is below CaptureOptions::queue_size_bytes.
  bool wait_for_space(Duration timeout);
  bool wait_until_empty(Duration timeout);
  /// Returns the statistics that concern messages.
  CaptureStatistics get_statistics() const;

 private:
  struct EncodedMessage {
    SpoolRecordKind kind = SpoolRecordKind::kFrame;
    std::string payload;
  };

  struct Entry {
    double arrival_time = 0;
    MessageBatch batch;
    std::vector<EncodedMessage> encoded_messages;
    size_t size_bytes = 0;
    bool is_encoded = false;
  };

  void compress_entries();
  void append_entries();
  /// Returns false if the queue is destroyed first.
  bool append_message(const EncodedMessage& message, double arrival_time);

  const CaptureOptions& options_;
  Spool& spool_;

  mutable std::mutex mutex_;
  std::condition_variable entry_pushed_;
  std::condition_variable entry_encoded_;
  std::condition_variable size_reduced_;
  std::deque<Entry> entries_;
  size_t claimed_entry_count_ = 0;  ///< A thread has begun to compress these first entries.
  size_t size_bytes_ = 0;
  std::vector<std::string> spare_payloads_;  ///< Reused, so that a large payload causes no page faults.
  CaptureStatistics statistics_;
  std::atomic<bool> is_destroyed_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::ptycho
