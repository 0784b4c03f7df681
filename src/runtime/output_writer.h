#pragma once

#include "runtime/worker_channel.h"

namespace lockstep {

/// Groups a process's output records by partition. Whenever the buffer is full, it passes one block to the
/// worker, which stores it while the next one fills, so memory is bounded whatever the output's size.
class OutputWriter {
 public:
  explicit OutputWriter(WorkerChannel& channel) : channel_(channel), pending_write_(channel) {}

  Status write_record(uint32_t partition_index, ByteSpan record);
  /// Returns when the worker has accepted every record.
  Status flush();
  /// Passes all records to the worker for the next checkpoint. With `allows_tail`, a small buffer is only
  /// copied, so that frequent checkpoints do not divide the output into as many small blocks.
  Status prepare_checkpoint(bool allows_tail);
  /// Replaces the records written so far with those of the restore point. flush reports an error.
  void restore_output();
  /// Makes the next commit fail if any rank has called restore_output. flush reports an error.
  void report_kept_header();

 private:
  static constexpr size_t kBlockSizeBytes = size_t{32} << 20;
  static constexpr size_t kMaximumTailSizeBytes = size_t{256} << 10;

  struct Section {
    std::string content;
    uint64_t record_count = 0;
  };

  Status send_block();
  Status send_sections(bool is_tail);

  WorkerChannel& channel_;
  PendingRequest pending_write_;
  std::map<uint32_t, Section> sections_;
  size_t buffered_bytes_ = 0;
  uint64_t checkpoint_count_ = 0;  // Those at which the buffer was not empty.
  Status error_;  // A block that was not accepted fails the attempt, even if user code ignores the error.
};

}  // namespace lockstep
