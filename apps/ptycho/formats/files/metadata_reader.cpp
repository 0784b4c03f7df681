#include "ptycho/formats/files/metadata_reader.h"

#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/mask_array.h"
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

/// Of an array with one value per frame, returns the first.
Result<Quantity> read_quantity(const Hdf5Reader& file, const ScanLayout::Paths& paths) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file.find_dataset(paths));
  if (!dataset) return Quantity{};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, dataset->read_values<double>(kMaximumScanFrameCount));
  return Quantity{std::isnan(values.front()) ? 0 : values.front(),
                  std::string(trim_text(dataset->read_text_attribute("units"))), dataset->get_path()};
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
  Translation row_step{values[0], values[is_transposed ? 2 : 1]};
  Translation column_step{values[is_transposed ? 1 : 3], values[is_transposed ? 3 : 4]};
  const bool swaps_axes = std::abs(row_step.x) > std::abs(row_step.y);
  if (swaps_axes) {
    std::swap(row_step.x, row_step.y);
    std::swap(column_step.x, column_step.y);
  }
  if (!(std::abs(row_step.x) < kMaximumSkew * std::abs(row_step.y) &&
        std::abs(column_step.y) < kMaximumSkew * std::abs(column_step.x))) {
    return make_input_error("{} is [{}]; the detector's rows and columns must be along x and y",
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
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, dataset.read_values<float>(kMaximumDarkValueCount));
  std::vector<double> sums(detector.pixel_count());
  const size_t frame_count = values.size() / sums.size();
  for (size_t frame_index = 0; frame_index < frame_count; ++frame_index) {
    for (size_t index = 0; index < sums.size(); ++index)
      sums[index] += values[frame_index * sums.size() + index];
  }
  for (double& sum : sums) sum /= static_cast<double>(frame_count);
  return std::vector<float>(sums.begin(), sums.end());
}

Status read_scalars(const Hdf5Reader& file, const ScanLayout& layout, ScanMetadata& metadata) {
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.wavelength, read_wavelength(file, layout));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.detector_distance, read_length(file, layout.detector_distance));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.pixel_height, read_length(file, layout.pixel_height));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.pixel_width, read_length(file, layout.pixel_width));
  Position& center = metadata.beam_center.emplace();
  LOCKSTEP_ASSIGN_OR_RETURN(center.row, read_beam_coordinate(file, layout.beam_row, *metadata.pixel_height));
  LOCKSTEP_ASSIGN_OR_RETURN(center.column,
                            read_beam_coordinate(file, layout.beam_column, *metadata.pixel_width));
  LOCKSTEP_ASSIGN_OR_RETURN(const Quantity saturation, read_quantity(file, layout.saturation_value));
  metadata.saturation_value = saturation.value;
  clear_unset_values(metadata);
  return {};
}

}  // namespace

Status read_scan_metadata(const Hdf5Reader& file, const ScanLayout& layout, ScanMetadata& metadata) {
  LOCKSTEP_RETURN_IF_ERROR(read_scalars(file, layout, metadata));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto basis_vectors, file.find_dataset(layout.basis_vectors));
  if (basis_vectors) {
    LOCKSTEP_ASSIGN_OR_RETURN(metadata.detector_axes, read_detector_axes(*basis_vectors));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dark_frames, file.find_dataset(layout.dark_frames));
  if (dark_frames) {
    LOCKSTEP_ASSIGN_OR_RETURN(metadata.mean_dark_frame,
                              read_mean_dark_frame(*dark_frames, metadata.detector_shape));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto mask, file.find_dataset(layout.mask));
  return mask ? apply_mask_array(*mask, layout.mask_defect_bits, metadata) : Status();
}

}  // namespace lockstep::ptycho
