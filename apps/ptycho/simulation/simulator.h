// A seeded simulation of a far-field scan with a known object (docs/solver.md).
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "lockstep/status.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// The largest valid count of the simulated detector.
inline constexpr uint16_t kSimulatedSaturationValue = 60000;
/// The value of a masked pixel in every simulated frame.
inline constexpr uint16_t kSimulatedMaskedValue = 0xFFFF;

enum class SimulatedObject { kNoise, kSiemensStar };

enum class ScanPattern {
  kRaster,  ///< Evenly spaced lines, with jitter.
  kSpiral,  ///< A Fermat spiral with half of the frames in the central tenth of the area.
};

struct SimulationOptions {
  uint64_t seed = 1;
  uint64_t frame_count = 2000;
  FrameShape detector_shape{256, 256};  ///< The beam is at (height / 2, width / 2).
  uint32_t probe_size = 128;            ///< The side of the centred crop that contains the signal.
  uint32_t object_size = 900;
  /// Replaces `object_size` across the lines of a raster over the noise object.
  std::optional<uint32_t> object_height;
  double signal_count = 460'000;   ///< The mean number of photons per frame.
  double background_count = 0.01;  ///< The mean per pixel.
  double defect_fraction = 0.01;   ///< The fraction of the frames with each FrameDefect.
  double masked_pixel_fraction = 0.001;
  SimulatedObject object = SimulatedObject::kNoise;
  ScanPattern pattern = ScanPattern::kRaster;
  double probe_scale = 1;        ///< Magnifies the probe's amplitude and phase within the frame.
  double probe_phase_scale = 1;  ///< Multiplies its phase. With `probe_scale` for both, the divergence stays.
  std::optional<uint64_t> position_seed;  ///< Replaces `seed` for the positions.

  friend bool operator==(const SimulationOptions&, const SimulationOptions&) = default;
};

enum class FrameDefect {
  kNone,
  kBlank,       ///< generate_frame gives only the background.
  kSaturated,   ///< generate_frame gives kSimulatedSaturationValue + 1 in the central quarter of the crop.
  kMissing,     ///< The sender omits the frame.
  kDuplicated,  ///< The sender sends the frame twice.
};

/// Every value is a function of the options alone. All methods are thread-safe.
class ScanSimulator {
 public:
  /// Returns kInvalidArgument, naming the option, if a value is out of range.
  static Result<std::unique_ptr<ScanSimulator>> create(const SimulationOptions& options);
  virtual ~ScanSimulator() = default;

  virtual const SimulationOptions& get_options() const = 0;
  virtual const ComplexImage& get_object() const = 0;
  virtual const Probe& get_probe() const = 0;
  /// The probe to start the solver with: the true one with 10% less curvature.
  virtual const Probe& get_initial_probe() const = 0;
  /// One whole-pixel position in get_object() per frame.
  virtual const std::vector<Position>& get_positions() const = 0;
  /// Row-major indices into the detector, ascending.
  virtual const std::vector<uint32_t>& get_masked_pixels() const = 0;

  virtual FrameDefect get_defect(uint64_t frame_index) const = 0;
  /// Overwrites `counts`, which has detector_shape.pixel_count() elements, with the row-major frame.
  virtual void generate_frame(uint64_t frame_index, std::span<uint16_t> counts) const = 0;
};

}  // namespace lockstep::ptycho
