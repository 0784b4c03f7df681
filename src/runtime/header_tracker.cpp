#include "runtime/header_tracker.h"

#include "common/checksum.h"

namespace lockstep {
namespace {

constexpr std::string_view kRestoringAnnotation = "restores";
constexpr std::string_view kAmbiguousAnnotation = "ambiguous";

}  // namespace

HeaderTracker::HeaderTracker(OutputWriter& output, const RuntimeCommunicator& communicator,
                             const CheckpointAnnotations& annotations)
    : output_(output),
      communicator_(communicator),
      annotations_(annotations),
      initial_communication_count_(communicator.communication_count()) {}

void HeaderTracker::handle_record(ByteSpan record) {
  if (communicator_.communication_count() == saved_communication_count_)
    round_start_crc64_ = compute_crc64(record, round_start_crc64_.value_or(0));
  if (is_header_finished_) return;
  if (communicator_.communication_count() == initial_communication_count_) {
    header_crc64_ = compute_crc64(record, header_crc64_.value_or(0));
  } else {
    end_header();  // A later restore call clears the error.
  }
}

void HeaderTracker::handle_restore() {
  has_restored_ = is_header_finished_ = true;
  has_unreported_repetition_ = false;
  saved_communication_count_.reset();
  error_ = {};
}

Status HeaderTracker::finish_header() {
  end_header();
  if (header_crc64_ && !has_restored_) {
    is_ambiguous_ |= std::exchange(round_start_crc64_, std::nullopt) == header_crc64_ &&
                     communicator_.communication_count() != saved_communication_count_;
    saved_communication_count_ = communicator_.communication_count();
    if (is_ambiguous_ && has_replaced_header_) error_ = make_ambiguity_error();
  }
  if (std::exchange(has_unreported_repetition_, false)) output_.report_kept_header();
  return error_;
}

void HeaderTracker::end_header() {
  if (std::exchange(is_header_finished_, true)) return;
  if (communicator_.communication_count() == initial_communication_count_) header_crc64_.reset();
  if (header_crc64_) error_ = discard_repeated_header();
}

std::string HeaderTracker::make_annotation() const {
  if (has_restored_) return std::string(communicator_.rank() == 0 ? kRestoringAnnotation : "");
  if (is_ambiguous_) return std::string(kAmbiguousAnnotation);
  return header_crc64_ ? fmt::format("{:016x}", *header_crc64_) : "";
}

Status HeaderTracker::discard_repeated_header() {
  LOCKSTEP_ASSIGN_OR_RETURN(const RestoredAnnotations restored, annotations_.read_annotations());
  const std::string_view restored_header = split_annotation(restored.rank_annotation).header;
  // With another rank count, other ranks wrote this header's records.
  if (restored_header.empty() && !restored.has_output_of_other_rank_count) return {};
  if (split_annotation(restored.root_annotation).header != kRestoringAnnotation) {
    has_unreported_repetition_ = true;
    return {};
  }
  if (restored_header == kAmbiguousAnnotation) return make_ambiguity_error();
  if (!restored.has_output_of_other_rank_count && restored_header != make_annotation()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the records that rank {} wrote before its first communication differ from those in "
                      "the restored checkpoint; call restored_round (in Python, restore_checkpoint) in every "
                      "rank after writing them",
                      communicator_.rank());
  }
  has_replaced_header_ = true;
  output_.restore_output();
  return {};
}

Status HeaderTracker::make_ambiguity_error() const {
  return make_error(
      ErrorCode::kInvalidArgument,
      "cannot resume: rank {} writes the same records before its first communication and after a "
      "checkpoint, so they may be a header or a round's records; use iterate_rounds",
      communicator_.rank());
}

}  // namespace lockstep
