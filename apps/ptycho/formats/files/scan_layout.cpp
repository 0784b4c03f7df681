#include "ptycho/formats/files/scan_layout.h"

#include <fmt/format.h>

#include "ptycho/formats/files/nexus_layout.h"
#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kCxiSignalBit = 0x1000;

}  // namespace

ScanLayout make_cxi_layout(bool has_beam_group) {
  const std::string detector = "/entry_1/instrument_1/detector_1/";
  const std::string beam =
      has_beam_group ? "/entry_1/instrument_1/beam_1/" : "/entry_1/instrument_1/source_1/";
  return {.entry = "/entry_1",
          .sample = "/entry_1/sample_1",
          .data = "/entry_1/data_1",
          .frames = {detector + "data", "/entry_1/data_1/data"},
          .missing_frames = {detector + "missing_frames"},
          .translations = {"/entry_1/sample_1/geometry_1/translation", "/entry_1/data_1/translation",
                           detector + "translation"},
          .wavelength = {beam + "wavelength", beam + "incident_wavelength"},
          .photon_energy = {beam + "energy", beam + "incident_energy", beam + "incident_beam_energy"},
          .detector_distance = {detector + "distance"},
          .pixel_height = {detector + "y_pixel_size", detector + "x_pixel_size"},
          .pixel_width = {detector + "x_pixel_size", detector + "y_pixel_size"},
          .beam_row = {detector + "beam_center_y"},
          .beam_column = {detector + "beam_center_x"},
          .saturation_value = {detector + "saturation_value"},
          .underload_value = {detector + "underload_value"},
          .basis_vectors = {detector + "basis_vectors"},
          .corner_position = {detector + "corner_position"},
          .mask = {detector + "mask"},
          .dark_frames = {detector + "data_dark", detector + "dark"},
          .mask_defect_bits = ~kCxiSignalBit};
}

Result<ScanLayout> detect_scan_layout(const Hdf5Reader& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_cxi_instrument, file.has_link("/entry_1/instrument_1"));
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_cxi_data, file.has_link("/entry_1/data_1"));
  if (!has_cxi_instrument && !has_cxi_data) return detect_nexus_layout(file);
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_beam_group, file.has_link("/entry_1/instrument_1/beam_1"));
  return make_cxi_layout(has_beam_group);
}

Result<std::vector<std::string>> list_frame_datasets(const Hdf5Reader& file, const ScanLayout& layout) {
  // An EIGER master's links to its data files come first: unlike a virtual dataset, they give whole chunks.
  std::vector<std::string> paths;
  while (true) {
    std::string path = fmt::format("{}/data_{:06}", layout.data, paths.size() + 1);
    LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, file.has_link(path));
    if (!exists) break;
    paths.push_back(std::move(path));
  }
  if (!paths.empty()) return paths;
  for (const std::string& path : layout.frames) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, file.has_link(path));
    if (exists) return std::vector{path};
  }
  return make_input_error("the file has no frames at {}; expected a CXI, NeXus or EIGER master file",
                          fmt::join(layout.frames, " or "));
}

bool has_frames(const Hdf5Reader& file, const ScanLayout& layout) {
  const Result<std::vector<std::string>> paths = list_frame_datasets(file, layout);
  if (!paths.ok()) return false;
  const Result<Hdf5Dataset> dataset = file.open_partial_dataset(paths->front());
  return !dataset.ok() || dataset->get_shape().size() >= 3;
}

}  // namespace lockstep::ptycho
