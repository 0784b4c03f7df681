#pragma once

#include "lockstep/gang.h"

namespace lockstep {

/// Reads a rank's share of each batch of an input, from the first that the checkpoint has not consumed.
class BatchReader final : public RecordReader {
 public:
  BatchReader(Gang& gang, size_t input_index)
      : gang_(gang),
        input_index_(input_index),
        next_batch_index_(gang.get_restored_batch_count(input_index)) {}

  Result<std::optional<ByteSpan>> read_next() override {
    while (true) {
      if (batch_records_) {
        LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> record, batch_records_->read_next());
        if (record) return record;
      }
      LOCKSTEP_ASSIGN_OR_RETURN(const auto batch, gang_.wait_for_batch(input_index_, next_batch_index_));
      if (!batch) return std::nullopt;
      batch_records_ = gang_.open_batch(input_index_, next_batch_index_++);
    }
  }

 private:
  Gang& gang_;
  size_t input_index_;
  uint64_t next_batch_index_;
  std::unique_ptr<RecordReader> batch_records_;
};

}  // namespace lockstep
