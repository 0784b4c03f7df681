// Appends frames to a scan, and keeps each until it is durable.
#pragma once

#include <deque>

#include "lockstep/client.h"

namespace lockstep::ptycho {

struct FrameRecord {
  uint64_t frame_index = 0;
  std::string record;
};

/// A seal discards the unacknowledged records of a stream, and a detector cannot repeat them.
class FrameWriter {
 public:
  explicit FrameWriter(std::unique_ptr<StreamWriter> writer) : writer_(std::move(writer)) {}

  /// Keeps `frame` also after an error.
  Status append_frame(FrameRecord frame) {
    remove_acknowledged_frames();
    return writer_->append_record(to_bytes(frames_.emplace_back(std::move(frame)).record)).status();
  }

  Status close() { return writer_->close(); }

  /// Call it after an error. No other call may follow.
  std::deque<FrameRecord> take_unacknowledged_frames() {
    remove_acknowledged_frames();
    return std::move(frames_);
  }

 private:
  void remove_acknowledged_frames() {
    const uint64_t end_number = writer_->get_acknowledged_sequence_number();
    for (; first_sequence_number_ < end_number; ++first_sequence_number_) frames_.pop_front();
  }

  std::unique_ptr<StreamWriter> writer_;
  std::deque<FrameRecord> frames_;
  uint64_t first_sequence_number_ = 0;  ///< Of `frames_`.
};

}  // namespace lockstep::ptycho
