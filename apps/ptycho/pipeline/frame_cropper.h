// Reduces a frame to its crop before it is stored.
#pragma once

#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// The frame keeps the detector's shape, so every later stage treats it like a whole frame, and a later
/// reconstruction with a larger crop sees the discarded pixels as masked.
class FrameCropper {
 public:
  /// A frame can precede its start message, so `geometry` itself must have the crop_size and beam_center.
  explicit FrameCropper(const GeometryOptions& geometry) : geometry_(geometry) {}

  /// The result lasts until the next call.
  Result<FrameView> mask_outside_crop(const FrameView& frame);

 private:
  GeometryOptions geometry_;
  std::vector<std::byte> row_buffer_;
  std::vector<std::byte> pixels_;
};

}  // namespace lockstep::ptycho
