// The statistics of each pixel over the whole scan (journal/decisions/outlier-screening.md).
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/solver/input/rank_input.h"

namespace lockstep::ptycho {

/// A scan with fewer frames has no statistics that could tell a defect from a speckle.
inline constexpr uint64_t kMinimumScreenedFrameCount = 8;

struct TypicalFrame {
  FrameShape shape;
  uint64_t frame_count = 0;
  /// The geometric mean of 1 + each pixel's intensity, minus 1. kInvalidIntensity for a pixel that is valid
  /// in at most half of the frames.
  std::vector<float> intensities;
  /// The pixels that hold the flag of a narrower pixel type, such as 65535, in most frames.
  std::vector<uint32_t> stuck_indices;
  /// The factor that brings normalized frames to the scale of counts, which the screening's thresholds
  /// assume. `intensities` include it.
  float gain = 1;
};

/// The sums over some frames from which the typical frame follows.
class PixelSums {
 public:
  /// `gain` multiplies each intensity.
  explicit PixelSums(FrameShape shape, float gain = 1) : shape_(shape), gain_(gain) {}

  FrameShape get_shape() const { return shape_; }
  /// `pixels` are those of a frame with this shape.
  void add_frame(InputRecordKind kind, std::span<const NonzeroPixel> pixels) {
    add_multiple(kind, pixels, 1);
  }
  void remove_frame(InputRecordKind kind, std::span<const NonzeroPixel> pixels) {
    add_multiple(kind, pixels, UINT32_MAX);
  }
  void add_sums(const PixelSums& other);
  /// Collective. Returns the typical frame of all ranks' sums, with the gain that their frames call for. It
  /// has pixels only with `needs_pixels`.
  Result<TypicalFrame> reduce_frames(Communicator& communicator, bool needs_pixels) const;

 private:
  /// None of these overflows with kMaximumUsedFrameCount frames.
  struct Pixel {
    uint32_t level_sum = 0;
    uint32_t invalid_count = 0;
    uint32_t flag_count = 0;
  };

  /// The sums are modulo 2^32.
  void add_multiple(InputRecordKind kind, std::span<const NonzeroPixel> pixels, uint32_t factor);

  FrameShape shape_;
  float gain_;
  uint32_t frame_count_ = 0;
  std::vector<Pixel> pixels_;         ///< Empty without a frame.
  std::vector<uint32_t> gain_votes_;  ///< The frames that call for each binary exponent of the gain.
};

/// Collective. The `sums` of all ranks together contain the `frames` of all ranks. Each node's first rank and
/// every rank with frames get the same result. The others have nothing to compare with it, so their result
/// has no pixels.
Result<TypicalFrame> compute_typical_frame(Communicator& communicator, const PixelSums& sums,
                                           std::span<const OwnedInputRecord> frames);

/// Returns the ascending indices of the hot, dead and stuck pixels.
std::vector<uint32_t> find_defective_pixels(const TypicalFrame& typical);

/// Returns whether adjacent pixels are correlated, which they are not in a uniform background.
bool has_diffraction_pattern(const TypicalFrame& typical);

}  // namespace lockstep::ptycho
