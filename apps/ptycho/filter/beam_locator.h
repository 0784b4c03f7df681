// Finds the beam centre from the frames of a scan (journal/decisions/beam-center.md).
#pragma once

#include "ptycho/formats/scan_geometry.h"
#include "ptycho/records/input_records.h"

namespace lockstep::ptycho {

/// Sums over the valid pixels of one detector row or column in several frames.
struct LineSums {
  uint64_t weight = 0;  ///< The logarithms of the intensities, on which a hot pixel has little effect.
  uint64_t pixel_count = 0;
  uint64_t bright_weight = 0;  ///< Like `weight`, but only of pixels that are nearly as bright as the beam,
                               ///< and at most its weight.
};

/// The sums are integers, so the order of the frames has no effect.
struct BeamProfile {
  explicit BeamProfile(FrameShape detector_shape)
      : rows(detector_shape.height), columns(detector_shape.width) {}

  /// `pixels` are those of a whole frame in the detector's orientation.
  void add_frame(std::span<const NonzeroPixel> pixels);
  /// `other` has the same detector shape.
  void add_profile(const BeamProfile& other);

  std::vector<LineSums> rows;
  std::vector<LineSums> columns;
};

/// Selects the first 64 frames, and then 32 between consecutive powers of two.
bool is_beam_sample(uint64_t frame_index);

/// Returns the detector pixel at the centre of the beam, or nothing if the profile shows no beam. Returns
/// `default_center` if the distance between the two is small for the beam's width.
std::optional<Position> find_beam_center(const BeamProfile& profile, Position default_center);

}  // namespace lockstep::ptycho
