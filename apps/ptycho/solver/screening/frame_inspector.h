// Compares single frames with the typical frame (journal/decisions/outlier-screening.md).
#pragma once

#include "ptycho/solver/screening/frame_classifier.h"
#include "ptycho/solver/screening/typical_frame.h"

namespace lockstep::ptycho {

struct ScreenedFrame {
  FrameMeasurement measurement;
  std::vector<NonzeroPixel> spikes;  ///< By ascending index.
};

/// Thread-safe.
class FrameInspector {
 public:
  explicit FrameInspector(TypicalFrame typical);

  double get_typical_total() const { return typical_total_; }
  /// Decodes the frame only if its digest cannot decide. The result is the same without a digest.
  Result<ScreenedFrame> inspect_frame(const OwnedInputRecord& frame) const;
  /// Returns FrameSummary::pattern_distance.
  Result<double> measure_pattern_distance(const InputRecord& frame) const;

 private:
  uint32_t get_cell_index(uint32_t pixel_index) const;
  bool may_be_spike(NonzeroPixel pixel) const;
  /// Returns whether the frame has no spike, and no valid pixel that is invalid in the typical frame.
  bool is_sufficient(const FrameDigest& digest) const;
  FrameMeasurement measure_digest(const FrameDigest& digest, bool has_photon_counts) const;
  std::vector<NonzeroPixel> find_spikes(std::span<const NonzeroPixel> pixels) const;

  TypicalFrame typical_;
  std::vector<bool> is_in_beam_;  ///< For each cell.
  double typical_total_ = 0;
  size_t valid_pixel_count_ = 0;
  size_t beam_pixel_count_ = 0;
};

/// The new record equals that of a frame whose `indices` were masked.
Status invalidate_pixels(std::span<const uint32_t> indices, OwnedInputRecord& frame);

}  // namespace lockstep::ptycho
