#pragma once

#include "collectives/communicator_factory.h"
#include "runtime/checkpoint_annotations.h"
#include "runtime/output_writer.h"

namespace lockstep {

/// Discards the repeated header of a rank that leaves the restore to rank 0. The header consists of the
/// records before the rank's first communication, which cannot depend on the restored round.
class HeaderTracker {
 public:
  /// Create it immediately before the gang function starts.
  HeaderTracker(OutputWriter& output, const RuntimeCommunicator& communicator,
                const CheckpointAnnotations& annotations);

  /// Call it before the record is written.
  void handle_record(ByteSpan record);
  /// The rank has asked for the restored round or state, also if there is no checkpoint.
  void handle_restore();
  /// Call it before each checkpoint and at the end. Fails if the header differs from the checkpoint's.
  Status finish_header();
  bool is_header_finished() const { return is_header_finished_; }
  std::string make_annotation() const;

 private:
  void end_header();
  Status discard_repeated_header();
  Status make_ambiguity_error() const;

  OutputWriter& output_;
  const RuntimeCommunicator& communicator_;
  const CheckpointAnnotations& annotations_;
  uint64_t initial_communication_count_;
  std::optional<uint64_t> header_crc64_;
  std::optional<uint64_t> saved_communication_count_;  ///< At the latest checkpoint.
  std::optional<uint64_t> round_start_crc64_;  ///< Of the records between it and the next communication.
  bool is_ambiguous_ = false;                  ///< Those have equalled the header.
  bool has_replaced_header_ = false;
  bool is_header_finished_ = false;
  bool has_restored_ = false;
  bool has_unreported_repetition_ = false;  ///< The checkpoint does not say whether rank 0 resumes.
  Status error_;
};

}  // namespace lockstep
