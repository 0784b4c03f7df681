// Small scans with other beams, objects and errors than those of ScanSimulator.
#pragma once

#include "lockstep/job.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

enum class Pupil { kAnnulus, kRectangle, kGaussian };

/// Lengths are in object pixels.
struct SyntheticScanOptions {
  Pupil pupil = Pupil::kAnnulus;
  double pupil_radius = 0.25;  ///< In cycles per pixel.
  double normalized_defocus = 25;
  uint32_t side_frame_count = 13;  ///< The square root of the frame count.
  bool is_spiral = false;          ///< Otherwise a regular raster.
  double step = 3;
  double photon_count = 1e6;  ///< In a frame without an object.
  double source_shift = 0;    ///< Adds four incoherent copies of the beam at this distance.
  double position_error = 0;  ///< The RMS difference of the true positions from the recorded ones.
  std::complex<double> exponent{-0.3, -0.9};  ///< The logarithm of the transmission of the object's grains.
  std::optional<std::complex<double>> second_exponent;  ///< Replaces `exponent` in every second grain.
  double filled_fraction = 1;                           ///< Of each side of the object. The rest is empty.
};

struct SyntheticScan {
  ComplexImage object;
  Probe probe;
  std::vector<Position> positions;
  std::vector<std::vector<float>> frames;

  /// Returns the solver's inputs, partitioned as for a gang of `rank_count`.
  std::vector<UploadedDataset> make_inputs(bool includes_probe, uint32_t rank_count) const;
};

/// The frames have 32 x 32 pixels.
SyntheticScan make_synthetic_scan(const SyntheticScanOptions& options);

}  // namespace lockstep::ptycho
