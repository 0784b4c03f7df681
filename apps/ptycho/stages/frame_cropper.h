// Reduces a frame to its crop for storage, and restores the detector's shape for the filter.
#pragma once

#include "ptycho/stages/scan_records.h"

namespace lockstep::ptycho {

/// Each result lasts until the next call.
class FrameCropper {
 public:
  /// A frame can precede its start message, so `geometry` itself must have the crop_size and beam_center.
  Result<StoredFrame> crop_frame(const StoredFrame& whole, const GeometryOptions& geometry);

  /// Masks the discarded pixels, so a reconstruction with a larger crop does not take them for zero counts.
  /// A whole frame is returned unchanged.
  Result<FrameView> expand_frame(const StoredFrame& stored);

 private:
  std::vector<std::byte> row_buffer_;
  std::vector<std::byte> pixels_;
};

}  // namespace lockstep::ptycho
