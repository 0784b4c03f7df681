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

Status verify_scan(const ScanSimulator& simulator, const ScanMeasurement& scan, double image_error) {
  const SendReport& sent = scan.sent.report;
  if (sent.dropped_frame_count > 0 || sent.sent_frame_count != scan.stored.frame_count) {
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
  const FrameAccounting expected = predict_frame_accounting(simulator);
  if (tie_fields(solution.frame_accounting) != tie_fields(expected)) {
    return make_error(ErrorCode::kInternal, "the result has {}; expected {}",
                      describe_frame_counts(solution.frame_accounting), describe_frame_counts(expected));
  }
  if (solution.error_history.size() < SolverParameters().round_count || image_error <= kMaximumImageError)
    return {};
  return make_error(ErrorCode::kInternal, "image_error {:.4f} exceeds {}", image_error, kMaximumImageError);
}

}  // namespace lockstep::ptycho
