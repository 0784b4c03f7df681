#include "ptycho/formats/scan_geometry.h"

#include <algorithm>
#include <cmath>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

/// Rounding removes the errors of unit conversions, so that every source of one scan gives the same image.
double round_to_position_grid(double pixels) {
  constexpr double kStepsPerPixel = 4096;
  // Adding 0 turns -0 into 0.
  return std::nearbyint(pixels * kStepsPerPixel) / kStepsPerPixel + 0.0;
}

Result<double> select_positive_value(std::string_view name, std::optional<double> option,
                                     std::optional<double> metadata_value) {
  if (!option && !metadata_value) {
    return make_input_error("the scan's metadata has no {0}; give the {0} as an option", name);
  }
  const double value = option ? *option : *metadata_value;
  if (!std::isnormal(value) || value < 0)
    return make_input_error("the {} is {}, expected a positive number", name, value);
  return value;
}

Result<FrameShape> select_frame_shape(FrameShape detector, uint32_t crop_size, AxisMapping orientation) {
  LOCKSTEP_RETURN_IF_ERROR(make_detector_shape(detector.height, detector.width).status());
  if (crop_size > std::max(detector.height, detector.width)) {
    return make_input_error("the crop size {} exceeds the {} x {} detector", crop_size, detector.height,
                            detector.width);
  }
  FrameShape shape = crop_size == 0 ? detector : FrameShape{crop_size, crop_size};
  if (std::max(shape.height, shape.width) > kMaximumFrameSide) {
    return make_input_error("frames of {} x {} are too large for the solver; give a crop size of at most {}",
                            shape.height, shape.width, kMaximumFrameSide);
  }
  if (orientation.swaps_axes) std::swap(shape.height, shape.width);
  return shape;
}

Status set_beam_pixel(FrameShape detector, std::optional<Position> center, ScanGeometry& geometry) {
  if (!center) {
    // The centre of the oriented frame. A flip moves it by one pixel if the side is even.
    const AxisMapping flips = geometry.detector_orientation.get_inverse();
    geometry.beam_row = (detector.height - flips.negates_y) / 2;
    geometry.beam_column = (detector.width - flips.negates_x) / 2;
    return {};
  }
  const double row = std::round(center->row);
  const double column = std::round(center->column);
  if (!(row >= 0 && row < detector.height && column >= 0 && column < detector.width)) {
    return make_input_error("the beam centre (row {}, column {}) is outside the {} x {} detector",
                            center->row, center->column, detector.height, detector.width);
  }
  geometry.beam_row = static_cast<uint32_t>(row);
  geometry.beam_column = static_cast<uint32_t>(column);
  return {};
}

Status set_object_pixel_size(const ScanMetadata& metadata, const GeometryOptions& options,
                             ScanGeometry& geometry) {
  if (options.photon_energy_ev || !metadata.wavelength) {
    LOCKSTEP_ASSIGN_OR_RETURN(const double energy,
                              select_positive_value("photon energy", options.photon_energy_ev, {}));
    geometry.wavelength = kPhotonEnergyTimesWavelength / energy;
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(geometry.wavelength,
                              select_positive_value("wavelength", {}, metadata.wavelength));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      const double distance,
      select_positive_value("detector distance", options.detector_distance, metadata.detector_distance));
  LOCKSTEP_ASSIGN_OR_RETURN(double pixel_height,
                            select_positive_value("pixel size", options.pixel_size, metadata.pixel_height));
  LOCKSTEP_ASSIGN_OR_RETURN(double pixel_width,
                            select_positive_value("pixel size", options.pixel_size, metadata.pixel_width));
  if (geometry.detector_orientation.swaps_axes) std::swap(pixel_height, pixel_width);
  geometry.object_pixel_height =
      geometry.wavelength * distance / (geometry.frame_shape.height * pixel_height);
  geometry.object_pixel_width = geometry.wavelength * distance / (geometry.frame_shape.width * pixel_width);
  return {};
}

}  // namespace

Translation map_axes(AxisMapping mapping, Translation translation) {
  if (mapping.swaps_axes) std::swap(translation.x, translation.y);
  return {mapping.negates_x ? -translation.x : translation.x,
          mapping.negates_y ? -translation.y : translation.y};
}

Position ScanGeometry::convert_to_position(Translation translation) const {
  const Translation mapped = map_axes(translation_axes, translation);
  return {round_to_position_grid(mapped.y / object_pixel_height),
          round_to_position_grid(mapped.x / object_pixel_width)};
}

Translation ScanGeometry::convert_to_translation(Position position) const {
  return map_axes(translation_axes.get_inverse(),
                  {position.column * object_pixel_width, position.row * object_pixel_height});
}

Position ScanGeometry::convert_to_detector_pixel(uint64_t pixel_index) const {
  const auto [height, width] = frame_shape;
  const int64_t row = static_cast<int64_t>(pixel_index / width) - height / 2;
  const int64_t column = static_cast<int64_t>(pixel_index % width) - width / 2;
  const Translation offset =
      map_axes(detector_orientation.get_inverse(), {static_cast<double>(column), static_cast<double>(row)});
  return {beam_row + offset.y, beam_column + offset.x};
}

ScanGeometry move_beam(ScanGeometry geometry, Position beam_center) {
  geometry.beam_row = static_cast<uint32_t>(beam_center.row);
  geometry.beam_column = static_cast<uint32_t>(beam_center.column);
  return geometry;
}

Result<ScanGeometry> make_scan_geometry(const ScanMetadata& metadata, const GeometryOptions& options) {
  ScanGeometry geometry{
      .detector_orientation = options.detector_orientation.value_or(metadata.detector_axes.get_inverse()),
      .translation_axes = options.position_axes.value_or(metadata.position_axes)};
  LOCKSTEP_ASSIGN_OR_RETURN(
      geometry.frame_shape,
      select_frame_shape(metadata.detector_shape, options.crop_size, geometry.detector_orientation));
  LOCKSTEP_RETURN_IF_ERROR(set_beam_pixel(
      metadata.detector_shape, options.beam_center ? options.beam_center : metadata.beam_center, geometry));
  LOCKSTEP_RETURN_IF_ERROR(set_object_pixel_size(metadata, options, geometry));
  return geometry;
}

AxisConvention make_axis_convention(const ScanGeometry& geometry, const GeometryOptions& options) {
  const bool has_position_axes = options.position_axes || geometry.translation_axes != AxisMapping{};
  return {.position_axes = has_position_axes ? std::optional(geometry.translation_axes) : std::nullopt,
          .pixel_aspect_ratio = geometry.object_pixel_height / geometry.object_pixel_width};
}

}  // namespace lockstep::ptycho
