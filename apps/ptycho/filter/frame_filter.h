// Turns detector frames into the solver's input records (docs/input-formats.md).
#pragma once

#include <memory>

#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// Trivially copyable.
struct FilterOptions {
  /// A frame is blank if the valid pixels of its crop sum to less. Without a value, a frame is blank if the
  /// crop is zero, and the solver finds the other blank frames from the statistics of the scan.
  std::optional<double> minimum_count;
  std::optional<double> saturation_value;  ///< Overrides the metadata.
  /// A frame is saturated if a larger fraction of its crop exceeds the saturation value.
  double maximum_saturated_fraction = 0.01;
  uint64_t skipped_frame_count = 0;  ///< Frames with a lower index are rejected.
};

/// The record of a frame depends only on that frame, never on earlier ones. Not thread-safe.
class FrameFilter {
 public:
  /// `geometry` is the result of make_scan_geometry for `metadata`.
  static Result<std::unique_ptr<FrameFilter>> create(const ScanMetadata& metadata,
                                                     const ScanGeometry& geometry,
                                                     const FilterOptions& options);
  virtual ~FrameFilter() = default;

  /// Replaces `record` with a frame record and returns true, or with a rejection record ("skipped",
  /// "saturated" or "blank") and returns false. Returns kInvalidArgument if `frame` is corrupt or does not
  /// have the detector's shape.
  virtual Result<bool> filter_frame(uint64_t frame_index, Position position, const FrameView& frame,
                                    std::string& record) = 0;
};

}  // namespace lockstep::ptycho
