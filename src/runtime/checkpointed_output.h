#pragma once

#include <functional>
#include <utility>

#include "runtime/header_tracker.h"
#include "runtime/output_writer.h"

namespace lockstep {

/// Makes a rank's output part of its checkpoints (docs/formats/checkpoint.md). A retry repeats the code that
/// precedes its restore, so the restore point's output replaces the records of that code.
class CheckpointedOutput {
 public:
  /// How far the rank has come in resuming.
  enum class Phase { kStarted, kHasReadRound, kHasReadState, kHasEnteredLoop, kHasSaved };

  CheckpointedOutput(OutputWriter& output, const proto::StartRank& command)
      : output_(output),
        has_checkpoint_output_(command.has_checkpoint_output()),
        is_shuffle_(command.stage().output_partition_count() > 0) {}

  std::function<Status()> exchange_flush_callback(std::function<Status()> callback) {
    return std::exchange(flush_callback_, std::move(callback));
  }

  /// Writes the records that the program buffers.
  Status flush_records() const { return flush_callback_ ? flush_callback_() : Status(); }

  void track_header(RuntimeCommunicator& communicator, const CheckpointAnnotations& annotations) {
    header_tracker_.emplace(output_, communicator, annotations);
    // Buffered records belong to the header too. The output keeps an error of the flush.
    communicator.set_next_communication_handler([this] {
      if (header_tracker_ && !header_tracker_->is_header_finished()) static_cast<void>(flush_records());
    });
  }
  void handle_record(ByteSpan record) {
    if (header_tracker_) header_tracker_->handle_record(record);
  }
  Status finish_header() { return header_tracker_ ? header_tracker_->finish_header() : Status(); }

  void set_annotation(std::string annotation) { annotation_ = std::move(annotation); }
  void report_kept_header() { output_.report_kept_header(); }
  std::string make_annotation() const {
    return (header_tracker_ ? header_tracker_->make_annotation() : "") +
           (annotation_.empty() ? "" : "\n" + annotation_);
  }

  /// Restores the output, unless the rank has reached `phase` before.
  void restore_output(Phase phase) {
    if (header_tracker_ && phase_ != Phase::kHasSaved) header_tracker_->handle_restore();
    if (phase <= phase_ || !has_checkpoint_output_) return;
    phase_ = phase;
    static_cast<void>(flush_records());  // These records are replaced too.
    output_.restore_output();
  }

  /// Call it before each Checkpoint request.
  Status save_output() {
    phase_ = Phase::kHasSaved;
    LOCKSTEP_RETURN_IF_ERROR(flush_records());
    // A retry keeps the tails as blocks, which would change the order in a partition with several writers.
    return output_.prepare_checkpoint(/*allows_tail=*/!is_shuffle_);
  }

 private:
  OutputWriter& output_;
  bool has_checkpoint_output_;
  bool is_shuffle_;
  Phase phase_ = Phase::kStarted;
  std::function<Status()> flush_callback_;
  std::optional<HeaderTracker> header_tracker_;
  std::string annotation_;
};

}  // namespace lockstep
