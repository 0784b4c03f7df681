#include "scan/verification.h"

namespace lockstep::ptycho {
namespace {

constexpr double kMaximumImageError = 0.06;

FrameAccounting predict_frame_accounting(const ScanSimulator& simulator) {
  FrameAccounting frames{.expected_count = simulator.get_options().frame_count};
  for (uint64_t index = 0; index < frames.expected_count; ++index) {
    const FrameDefect defect = simulator.get_defect(index);
    if (defect == FrameDefect::kBlank) frames.rejected_indices["blank"].push_back(index);
    if (defect == FrameDefect::kSaturated) frames.rejected_indices["saturated"].push_back(index);
    if (defect == FrameDefect::kMissing) frames.missing_indices.push_back(index);
    if (defect == FrameDefect::kDuplicated) ++frames.duplicate_count;
    if (defect == FrameDefect::kDuplicated || defect == FrameDefect::kNone) ++frames.used_count;
  }
  return frames;
}

auto tie_fields(const FrameAccounting& frames) {
  return std::tie(frames.expected_count, frames.used_count, frames.duplicate_count, frames.rejected_indices,
                  frames.missing_indices);
}

}  // namespace

uint64_t count_lost_frames(const ScanSimulator& simulator, const ScanMeasurement& scan) {
  uint64_t generated_count = scan.sent.report.sent_frame_count + scan.sent.report.dropped_frame_count;
  uint64_t received_count = scan.stored.frame_count;
  if (scan.result) {
    const FrameAccounting expected = predict_frame_accounting(simulator);
    const FrameAccounting& actual = scan.result->solution.frame_accounting;
    generated_count = expected.expected_count - expected.missing_indices.size();
    received_count = actual.expected_count - actual.missing_indices.size();
  }
  return generated_count - std::min(generated_count, received_count);
}

Status verify_scan(const ScanSimulator& simulator, const ScanMeasurement& scan, double image_error,
                   bool allows_copies) {
  const SendReport& sent = scan.sent.report;
  if (count_lost_frames(simulator, scan) > 0 || sent.dropped_frame_count > 0 ||
      (!allows_copies && sent.sent_frame_count != scan.stored.frame_count)) {
    return make_error(ErrorCode::kDataLoss,
                      "the senders dropped {} frames and sent {}, of which {} were stored",
                      sent.dropped_frame_count, sent.sent_frame_count, scan.stored.frame_count);
  }
  if (!scan.result) {
    if (scan.stored_checksum == scan.sent.checksum) return {};
    return make_error(ErrorCode::kDataLoss, "the stored frames have the checksum {:x}, expected {:x}",
                      scan.stored_checksum, scan.sent.checksum);
  }
  const SolverResult& solution = scan.result->solution;
  FrameAccounting expected = predict_frame_accounting(simulator);
  if (allows_copies) expected.duplicate_count = solution.frame_accounting.duplicate_count;
  if (tie_fields(solution.frame_accounting) != tie_fields(expected)) {
    return make_error(ErrorCode::kInternal, "the result has {}; expected {}",
                      describe_frame_counts(solution.frame_accounting), describe_frame_counts(expected));
  }
  if (solution.error_history.size() < SolverParameters().round_count || image_error <= kMaximumImageError)
    return {};
  return make_error(ErrorCode::kInternal, "image_error {:.4f} exceeds {}", image_error, kMaximumImageError);
}

}  // namespace lockstep::ptycho
