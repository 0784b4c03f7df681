// Combines a scan's metadata with the user's options (docs/input-formats.md).
#pragma once

#include "ptycho/formats/scan_metadata.h"
#include "ptycho/records/parameters.h"

namespace lockstep::ptycho {

Translation map_axes(AxisMapping mapping, Translation translation);

/// The user's description of the experiment. Each value overrides the metadata. Trivially copyable.
struct GeometryOptions {
  uint32_t crop_size = 0;  ///< The side of the square around the beam; 0 keeps the detector's shape.
  std::optional<double> photon_energy_ev;
  std::optional<double> detector_distance;  ///< In metres.
  std::optional<double> pixel_size;         ///< Of the detector, in metres.
  std::optional<Position> beam_center;      ///< In pixels of the frame as the detector sends it.
  /// Flips or rotates each cropped frame, and replaces ScanMetadata::detector_axes.
  std::optional<AxisMapping> detector_orientation;
  /// Applied to each translation. Without it, the solver may select axes that fit the frames much better.
  std::optional<AxisMapping> position_axes;
};

/// Lengths are in metres. Trivially copyable.
struct ScanGeometry {
  FrameShape frame_shape;  ///< Of a cropped and oriented frame, and of the probe.
  uint32_t beam_row = 0;   ///< The detector pixel that becomes the centre of the cropped frame.
  uint32_t beam_column = 0;
  double wavelength = 0;
  double object_pixel_height = 0;
  double object_pixel_width = 0;
  AxisMapping detector_orientation;
  AxisMapping translation_axes;

  /// Returns the position in object pixels of the frame that was taken at `translation`.
  Position convert_to_position(Translation translation) const;
  /// Reverses convert_to_position. A whole-pixel position survives the round trip exactly.
  Translation convert_to_translation(Position position) const;
  /// Reverses normalize_defocus.
  double convert_to_defocus(double normalized_defocus) const {
    return normalized_defocus / normalize_defocus(1, wavelength, object_pixel_width);
  }
  /// Returns the detector pixel that has the row-major `pixel_index` in a cropped and oriented frame.
  Position convert_to_detector_pixel(uint64_t pixel_index) const;
};

/// Returns `geometry` with the beam at the whole detector pixel `beam_center`.
ScanGeometry move_beam(ScanGeometry geometry, Position beam_center);

/// Returns kInvalidArgument, naming the value, if one is out of range or neither argument has it.
Result<ScanGeometry> make_scan_geometry(const ScanMetadata& metadata, const GeometryOptions& options);

/// `geometry` is the result of make_scan_geometry for `options`.
AxisConvention make_axis_convention(const ScanGeometry& geometry, const GeometryOptions& options);

}  // namespace lockstep::ptycho
