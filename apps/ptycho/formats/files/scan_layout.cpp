#include "ptycho/formats/files/scan_layout.h"

#include <fmt/format.h>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/scan_metadata.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kCxiSignalBit = 0x1000;

constexpr std::string_view kNexusDetector = "/entry/instrument/detector/";

/// Returns the group of the channel at index 0 of the frames. An older file has no such group.
Result<std::string> find_channel_group(const Hdf5Reader& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto channels, file.find_dataset({"/entry/data/channel"}));
  const std::string first_name = channels ? channels->read_first_text() : "";
  const auto make_path = [](std::string_view name) {
    return fmt::format("{}{}_channel", kNexusDetector, name);
  };
  if (!first_name.empty()) return make_path(first_name);
  for (const char* name : {"threshold_1", "threshold_2", "threshold_3", "threshold_4"}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, file.has_link(make_path(name)));
    if (exists) return make_path(name);
  }
  return make_path("difference");
}

ScanLayout make_eiger_layout(const std::string& channel) {
  const std::string detector(kNexusDetector);
  const std::string specific = detector + "detectorSpecific/";
  return {.frames = {"/entry/data/data"},
          .wavelength = {"/entry/instrument/beam/incident_wavelength"},
          .photon_energy = {specific + "photon_energy"},
          .detector_distance = {detector + "detector_distance", detector + "distance"},
          .pixel_height = {detector + "y_pixel_size"},
          .pixel_width = {detector + "x_pixel_size"},
          .beam_row = {detector + "beam_center_y"},
          .beam_column = {detector + "beam_center_x"},
          .saturation_value = {channel + "/saturation_value", detector + "saturation_value",
                               specific + "countrate_correction_count_cutoff"},
          .underload_value = {channel + "/underload_value", detector + "underload_value"},
          .mask = {channel + "/pixel_mask", detector + "pixel_mask", specific + "pixel_mask"},
          .second_axis = SecondAxis::kChannel,
          .mask_defect_bits = kNexusDefectBits,
          .metres_per_wavelength_unit = kMetresPerAngstrom};
}

}  // namespace

ScanLayout make_cxi_layout(bool has_beam_group) {
  const std::string detector = "/entry_1/instrument_1/detector_1/";
  const std::string beam =
      has_beam_group ? "/entry_1/instrument_1/beam_1/" : "/entry_1/instrument_1/source_1/";
  return {.frames = {detector + "data", "/entry_1/data_1/data"},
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
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_cxi_entry, file.has_link("/entry_1"));
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_nexus_entry, file.has_link("/entry"));
  if (has_nexus_entry && !has_cxi_entry) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string channel, find_channel_group(file));
    return make_eiger_layout(channel);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_beam_group, file.has_link("/entry_1/instrument_1/beam_1"));
  return make_cxi_layout(has_beam_group);
}

Result<std::vector<std::string>> list_frame_datasets(const Hdf5Reader& file, const ScanLayout& layout) {
  // An EIGER master's links to its data files come first: unlike a virtual dataset, they give whole chunks.
  std::vector<std::string> paths;
  while (true) {
    std::string path = fmt::format("/entry/data/data_{:06}", paths.size() + 1);
    LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, file.has_link(path));
    if (!exists) break;
    paths.push_back(std::move(path));
  }
  if (!paths.empty()) return paths;
  for (const std::string& path : layout.frames) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, file.has_link(path));
    if (exists) return std::vector{path};
  }
  return make_input_error("the file has no frames at {}; expected a CXI, NXcxi_ptycho or EIGER master file",
                          fmt::join(layout.frames, " or "));
}

}  // namespace lockstep::ptycho
