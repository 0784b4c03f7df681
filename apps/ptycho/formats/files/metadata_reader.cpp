#include "ptycho/formats/files/metadata_reader.h"

#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/mask_array.h"
#include "ptycho/formats/files/pixel_converter.h"
#include "ptycho/formats/files/user_metadata_file.h"
#include "ptycho/formats/invalid_pixels.h"
#include "ptycho/formats/text.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumDarkValueCount = uint64_t{1} << 29;

struct Quantity {
  double value = 0;  ///< 0 if absent.
  std::string units;
  std::string path;
};

Quantity make_quantity(double value, const Hdf5Dataset& dataset) {
  return {value, std::string(trim_text(dataset.read_text_attribute("units"))), dataset.get_path()};
}

/// Of an array with one value per frame, returns the median. Returns NaN for a text such as "" or "N/A".
Result<double> read_median_number(const Hdf5Dataset& dataset) {
  if (H5Tget_class(Hdf5Handle(H5Dget_type(dataset.get_id())).get()) != H5T_STRING) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto values, dataset.read_values<double>(kMaximumScanFrameCount));
    const auto end =
        std::partition(values.begin(), values.end(), [](double value) { return std::isnormal(value); });
    const auto median = values.begin() + (end - values.begin()) / 2;
    std::nth_element(values.begin(), median, end);
    return *median;
  }
  const std::string text(trim_text(dataset.read_first_text()));
  if (text.find_first_of("0123456789") == std::string::npos) return NAN;
  char* end = nullptr;
  const double value = std::strtod(text.c_str(), &end);
  if (*end == '\0') return value;
  return make_input_error("{} is {}, expected a number", dataset.get_path(), quote_input(text));
}

/// Acquisition software writes a single 0, NaN or text in place of a value that it does not have.
Result<std::optional<Hdf5Dataset>> find_array(const Hdf5Reader& file, const ScanLayout::Paths& paths) {
  for (const std::string& path : paths) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto dataset, file.find_dataset({path}));
    if (!dataset) continue;
    if (!count_array_elements(dataset->get_shape(), 1).ok()) return dataset;
    const Result<double> value = read_median_number(*dataset);
    if (!value.ok() || std::isnormal(*value)) return dataset;
  }
  return std::nullopt;
}

Result<Quantity> read_quantity(const Hdf5Reader& file, const ScanLayout::Paths& paths) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, find_array(file, paths));
  if (!dataset) return Quantity{};
  LOCKSTEP_ASSIGN_OR_RETURN(const double value, read_median_number(*dataset));
  return make_quantity(std::isnan(value) ? 0 : value, *dataset);
}

Result<double> convert_quantity(const Quantity& quantity, Result<double> (*parse_unit)(std::string_view),
                                double default_factor) {
  if (quantity.units.empty()) return quantity.value * default_factor;
  const Result<double> factor = parse_unit(quantity.units);
  if (!factor.ok()) return factor.status().with_context(quantity.path);
  return quantity.value * *factor;
}

Result<double> read_length(const Hdf5Reader& file, const ScanLayout::Paths& paths,
                           double default_factor = 1) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Quantity length, read_quantity(file, paths));
  return convert_quantity(length, parse_length_unit, default_factor);
}

/// CXI prescribes joules, but files also have electronvolts without a unit. Returns 0 for a value that could
/// be eV or keV, so that the user has to give the energy.
double infer_energy_factor(double energy) {
  if (energy < 1e-9) return *parse_energy_unit("J");
  return energy >= 200 ? 1 : 0;
}

Result<double> read_wavelength(const Hdf5Reader& file, const ScanLayout& layout) {
  LOCKSTEP_ASSIGN_OR_RETURN(const double wavelength,
                            read_length(file, layout.wavelength, layout.metres_per_wavelength_unit));
  if (wavelength != 0) return wavelength;
  LOCKSTEP_ASSIGN_OR_RETURN(const Quantity energy, read_quantity(file, layout.photon_energy));
  LOCKSTEP_ASSIGN_OR_RETURN(const double energy_ev,
                            convert_quantity(energy, parse_energy_unit, infer_energy_factor(energy.value)));
  return energy_ev == 0 ? 0 : kPhotonEnergyTimesWavelength / energy_ev;
}

/// Returns pixels. NeXus allows pixels or a length; without a unit, a value below 1 is in metres.
Result<double> read_beam_coordinate(const Hdf5Reader& file, const ScanLayout::Paths& paths,
                                    double pixel_size) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Quantity coordinate, read_quantity(file, paths));
  const std::string units = to_lower_case(coordinate.units);
  if (units.starts_with("pix") || units == "px" || (units.empty() && coordinate.value >= 1))
    return coordinate.value;
  LOCKSTEP_ASSIGN_OR_RETURN(const double length, convert_quantity(coordinate, parse_length_unit, 1));
  return pixel_size == 0 ? 0 : length / pixel_size;
}

/// The default basis has rows along -y and columns along -x.
Result<AxisMapping> read_detector_axes(const Hdf5Dataset& dataset) {
  constexpr double kMaximumSkew = 0.1;
  const bool is_transposed = dataset.get_shape() == std::vector<uint64_t>{3, 2};
  if (!is_transposed && dataset.get_shape() != std::vector<uint64_t>{2, 3}) {
    return make_input_error("{} has the shape {}, expected (2, 3)", dataset.get_path(),
                            format_shape(dataset.get_shape()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, dataset.read_values<double>(6));
  if (std::ranges::none_of(values, [](double value) { return std::isnormal(value); })) return AxisMapping{};
  Translation row_step{values[0], values[is_transposed ? 2 : 1]};
  Translation column_step{values[is_transposed ? 1 : 3], values[is_transposed ? 3 : 4]};
  const bool swaps_axes = std::abs(row_step.x) > std::abs(row_step.y);
  if (swaps_axes) {
    std::swap(row_step.x, row_step.y);
    std::swap(column_step.x, column_step.y);
  }
  if (!(std::abs(row_step.x) < kMaximumSkew * std::abs(row_step.y) &&
        std::abs(column_step.y) < kMaximumSkew * std::abs(column_step.x))) {
    return make_input_error(
        "{} is [{}]; the detector's rows and columns must be along x and y, unless its orientation is given "
        "as an option",
        dataset.get_path(), fmt::join(values, ", "));
  }
  return AxisMapping{.swaps_axes = swaps_axes, .negates_x = column_step.x > 0, .negates_y = row_step.y > 0};
}

Result<std::vector<float>> read_mean_dark_frame(const Hdf5Dataset& dataset, FrameShape detector) {
  const std::vector<uint64_t>& shape = dataset.get_shape();
  if (shape.size() < 2 || shape[shape.size() - 2] != detector.height || shape.back() != detector.width) {
    return make_input_error("{} has the shape {}, but the frames are {} x {}", dataset.get_path(),
                            format_shape(shape), detector.height, detector.width);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto values, dataset.read_values<float>(kMaximumDarkValueCount));
  const PixelConverter converter(dataset, {});
  std::vector<double> sums(detector.pixel_count());
  std::vector<double> counts(sums.size());
  for (size_t offset = 0; offset < values.size(); offset += sums.size()) {
    const std::span<float> pixels(&values[offset], sums.size());
    converter.flag_invalid_pixels(pixels);
    for (size_t index = 0; index < sums.size(); ++index) {
      if (is_flag(pixels[index])) continue;
      sums[index] += pixels[index];
      ++counts[index];
    }
  }
  // A pixel without a valid dark value gets NaN, which makes it invalid in every frame.
  std::vector<float> means(sums.size());
  std::ranges::transform(sums, counts, means.begin(), std::divides());
  return means;
}

/// An unreadable value is an error only if no option replaces it.
template <typename Value>
Result<Value> ignore_error_if(bool is_overridden, Result<Value> value) {
  return is_overridden && !value.ok() ? Value{} : value;
}

Result<Position> read_beam_center(const Hdf5Reader& file, const ScanLayout& layout, Position pixel_size,
                                  FrameShape detector) {
  Position center;
  LOCKSTEP_ASSIGN_OR_RETURN(center.row, read_beam_coordinate(file, layout.beam_row, pixel_size.row));
  LOCKSTEP_ASSIGN_OR_RETURN(center.column, read_beam_coordinate(file, layout.beam_column, pixel_size.column));
  if (center.row >= 0 && center.row <= detector.height - 1 && center.column >= 0 &&
      center.column <= detector.width - 1)
    return center;
  return make_input_error("the beam centre (row {}, column {}) is outside the {} x {} detector", center.row,
                          center.column, detector.height, detector.width);
}

/// Returns 0 for a side that is unknown.
Position select_pixel_size(const ScanMetadata& metadata, const GeometryOptions& options) {
  return {options.pixel_size.value_or(metadata.pixel_height.value_or(0)),
          options.pixel_size.value_or(metadata.pixel_width.value_or(0))};
}

Status read_scalars(const Hdf5Reader& file, const ScanLayout& layout, const GeometryOptions& options,
                    ScanMetadata& metadata, std::vector<std::string>& warnings) {
  const auto read_overridable_length = [&](const ScanLayout::Paths& paths, std::optional<double> option) {
    return ignore_error_if(option.has_value(), read_length(file, paths));
  };
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.wavelength, ignore_error_if(options.photon_energy_ev.has_value(),
                                                                 read_wavelength(file, layout)));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.detector_distance,
                            read_overridable_length(layout.detector_distance, options.detector_distance));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.pixel_height,
                            read_overridable_length(layout.pixel_height, options.pixel_size));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.pixel_width,
                            read_overridable_length(layout.pixel_width, options.pixel_size));
  if (!options.beam_center) {
    metadata.beam_center = ignore_optional_error(
        read_beam_center(file, layout, select_pixel_size(metadata, options), metadata.detector_shape),
        warnings);
  }
  metadata.saturation_value =
      ignore_optional_error(read_quantity(file, layout.saturation_value), warnings).value;
  if (!(metadata.saturation_value > 0 && std::isfinite(*metadata.saturation_value)))
    metadata.saturation_value.reset();
  clear_unset_values(metadata);
  return {};
}

/// Returns the pixel that contains x = y = 0, or nothing if that is outside the detector or on its edge.
std::optional<Position> find_axis_pixel(Translation corner, Position pixel_size,
                                        const ScanMetadata& metadata) {
  // The corner of a centred frame is on a pixel boundary, up to the rounding of a float32.
  constexpr double kTolerancePixels = 0.01;
  const Translation offset = map_axes(metadata.detector_axes, corner);
  const Position pixel{std::floor(offset.y / pixel_size.row + kTolerancePixels),
                       std::floor(offset.x / pixel_size.column + kTolerancePixels)};
  const auto [height, width] = metadata.detector_shape;
  if (pixel.row > 0 && pixel.row < height && pixel.column > 0 && pixel.column < width) return pixel;
  return std::nullopt;
}

/// Returns the x, y and z in metres of the corner of the first pixel, or nothing if the file has none.
Result<std::vector<double>> read_corner_position(const Hdf5Reader& file, const ScanLayout& layout) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file.find_dataset(layout.corner_position));
  if (!dataset) return std::vector<double>();
  LOCKSTEP_ASSIGN_OR_RETURN(auto corner, dataset->read_values<double>(3 * kMaximumScanFrameCount));
  if (corner.size() != 3 && (corner.size() < 3 || dataset->get_shape().back() != 3)) {
    return make_input_error("{} has the shape {}, expected (3)", dataset->get_path(),
                            format_shape(dataset->get_shape()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const double factor, read_length_unit(*dataset));
  return std::vector{corner[0] * factor, corner[1] * factor, corner[2] * factor};
}

/// Derives the distance and the beam centre, where `metadata` has none.
void apply_corner_position(std::span<const double> corner, Position pixel_size, ScanMetadata& metadata) {
  if (!metadata.detector_distance && corner[2] > 0) metadata.detector_distance = corner[2];
  if (metadata.beam_center) return;
  metadata.beam_center = find_axis_pixel({corner[0], corner[1]}, pixel_size, metadata);
  metadata.is_beam_center_inferred = metadata.beam_center.has_value();
}

/// Returns the `position_axes` option of an exported scan, whose translations are the measured ones.
Result<AxisMapping> read_exported_position_axes(const Hdf5Reader& file) {
  const Result<Hdf5Dataset> dataset = file.open_dataset("/entry_1/process_1/configuration/position_axes");
  return dataset.ok() ? parse_axis_mapping(dataset->read_first_text()) : AxisMapping{};
}

}  // namespace

Result<double> read_length_unit(const Hdf5Dataset& dataset) {
  return convert_quantity(make_quantity(1, dataset), parse_length_unit, 1);
}

Result<std::optional<double>> read_number(const Hdf5Reader& file, const ScanLayout::Paths& paths) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file.find_dataset(paths));
  if (!dataset) return std::optional<double>();
  LOCKSTEP_ASSIGN_OR_RETURN(const double value, read_median_number(*dataset));
  return std::isnan(value) ? std::nullopt : std::optional(value);
}

Status read_scan_metadata(const Hdf5Reader& file, const ScanLayout& layout, const GeometryOptions& options,
                          ScanMetadata& metadata, std::vector<std::string>& warnings) {
  LOCKSTEP_RETURN_IF_ERROR(read_scalars(file, layout, options, metadata, warnings));
  metadata.user_metadata = read_user_metadata(file, layout);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto basis_vectors, find_array(file, layout.basis_vectors));
  if (basis_vectors) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        metadata.detector_axes,
        ignore_error_if(options.detector_orientation.has_value(), read_detector_axes(*basis_vectors)));
  }
  const std::vector<double> corner = ignore_optional_error(read_corner_position(file, layout), warnings);
  if (!corner.empty()) apply_corner_position(corner, select_pixel_size(metadata, options), metadata);
  if (!options.position_axes) {
    LOCKSTEP_ASSIGN_OR_RETURN(metadata.position_axes, read_exported_position_axes(file));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dark_frames, find_array(file, layout.dark_frames));
  if (dark_frames) {
    LOCKSTEP_ASSIGN_OR_RETURN(metadata.mean_dark_frame,
                              read_mean_dark_frame(*dark_frames, metadata.detector_shape));
  }
  for (const std::string& path : layout.mask) {
    const auto mask = ignore_optional_error(find_array(file, {path}), warnings);
    if (mask) LOCKSTEP_RETURN_IF_ERROR(apply_mask_array(*mask, layout.mask_defect_bits, metadata));
  }
  return {};
}

}  // namespace lockstep::ptycho
