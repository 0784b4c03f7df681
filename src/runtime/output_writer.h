#pragma once

#include "runtime/worker_channel.h"

namespace lockstep {

/// Groups a process's output records by partition. Whenever the buffer is full, it passes one block to the
/// worker, which stores it while the next one fills, so memory is bounded whatever the output's size.
class OutputWriter {
 public:
  explicit OutputWriter(WorkerChannel& channel) : pending_write_(channel) {}

  Status write_record(uint32_t partition_index, ByteSpan record);
  /// Returns when the worker has accepted every record.
  Status flush();

 private:
  static constexpr size_t kBlockSizeBytes = size_t{32} << 20;

  struct Section {
    std::string content;
    uint64_t record_count = 0;
  };

  Status send_block();

  PendingRequest pending_write_;
  std::map<uint32_t, Section> sections_;
  size_t buffered_bytes_ = 0;
  Status error_;  // A block that was not accepted fails the attempt, even if user code ignores the error.
};

}  // namespace lockstep
