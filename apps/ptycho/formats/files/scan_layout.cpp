#include "ptycho/formats/files/scan_layout.h"

#include <fmt/format.h>

#include "ptycho/formats/files/nexus_layout.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/text.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kCxiSignalBit = 0x1000;

bool is_cxi_entry(const Hdf5Reader& file, const std::string& entry) {
  return entry.starts_with("/entry_") &&
         std::ranges::any_of(file.list_children(entry), [&](const std::string& path) {
           return path == entry + "/instrument_1" || path == entry + "/data_1";
         });
}

Result<ScanLayout> make_layout(const Hdf5Reader& file, const std::string& entry) {
  if (!is_cxi_entry(file, entry)) return make_entry_layout(file, entry);
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_beam_group, file.has_link(entry + "/instrument_1/beam_1"));
  return make_cxi_layout(has_beam_group, entry);
}

}  // namespace

ScanLayout make_cxi_layout(bool has_beam_group, const std::string& entry) {
  const std::string detector = entry + "/instrument_1/detector_1/";
  const std::string beam = entry + (has_beam_group ? "/instrument_1/beam_1/" : "/instrument_1/source_1/");
  return {.entry = entry,
          .sample = entry + "/sample_1",
          .data = entry + "/data_1",
          .frames = {detector + "data", entry + "/data_1/data"},
          .missing_frames = {detector + "missing_frames"},
          .translations = {entry + "/sample_1/geometry_1/translation", entry + "/data_1/translation",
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
  ScanLayout::Paths entries = file.list_children("");
  std::erase_if(entries, [&](const std::string& path) {
    return path != "/entry" && !is_cxi_entry(file, path) &&
           file.read_text_attribute(path, "NX_class") != "NXentry";
  });
  prefer_paths(entries, [&](const std::string& entry) {
    const Result<ScanLayout> layout = make_layout(file, entry);
    return !layout.ok() || has_frames(file, *layout);
  });
  const std::string default_entry = file.read_text_attribute("/", "default");
  prefer_paths(entries,
               [&](const std::string& entry) { return entry.substr(1) == trim_text(default_entry, "/"); });
  // A CXI file can have a NeXus entry that links to the same frames.
  const auto find_frames = [&](const std::string& entry) {
    const Result<ScanLayout> layout = make_layout(file, entry);
    const auto paths = layout.ok() ? list_frame_datasets(file, *layout) : layout.status();
    return paths.ok() ? paths->front() : entry;
  };
  if (entries.size() > 1 && std::ranges::any_of(entries, [&](const std::string& entry) {
        return !file.is_same_object(find_frames(entry), find_frames(entries.front()));
      })) {
    return make_input_error(
        "the file has several scans: {}; name one in the root group's attribute \"default\"",
        fmt::join(entries, ", "));
  }
  prefer_paths(entries, [&](const std::string& entry) { return is_cxi_entry(file, entry); });
  return make_layout(file, entries.empty() ? "/entry" : entries.front());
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
  const std::string absent_path = fmt::format("{}/data_{:06}", layout.data, paths.size() + 1);
  for (const std::string& path : file.list_children(layout.data)) {
    if (!paths.empty() && path.size() == absent_path.size() && path > absent_path &&
        path <= layout.data + "/data_999999")
      return make_input_error("the file has {}, but not {}", path, absent_path);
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
