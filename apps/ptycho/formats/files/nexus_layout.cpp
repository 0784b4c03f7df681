#include "ptycho/formats/files/nexus_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "ptycho/formats/files/metadata_reader.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/scan_metadata.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

using Paths = ScanLayout::Paths;

constexpr const char* kChannelNames[] = {"threshold_1", "threshold_2", "threshold_3", "threshold_4",
                                         "difference"};

/// Returns the children of `parents` that have the class "NX`name`" or are called `name`, the latter first.
Paths find_groups(const Hdf5Reader& file, const Paths& parents, const std::string& name) {
  Paths groups;
  for (const std::string& parent : parents) {
    const auto first_index = std::ssize(groups);
    for (const std::string& path : file.list_children(parent)) {
      if (path == parent + "/" + name) {
        groups.insert(groups.begin() + first_index, path);
      } else if (file.read_text_attribute(path, "NX_class") == "NX" + name) {
        groups.push_back(path);
      }
    }
  }
  return groups;
}

Paths join_paths(const Paths& groups, const Paths& names) {
  Paths paths;
  for (const std::string& group : groups) {
    for (const std::string& name : names) paths.push_back(fmt::format("{}/{}", group, name));
  }
  return paths;
}

Paths concatenate_paths(Paths first, const Paths& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

/// Returns an empty shape if `path` cannot be opened.
std::vector<uint64_t> read_shape(const Hdf5Reader& file, const std::string& path) {
  const Result<Hdf5Dataset> dataset = file.open_partial_dataset(path);
  return dataset.ok() ? dataset->get_shape() : std::vector<uint64_t>();
}

/// An instrument also has counters and fluorescence detectors.
Result<std::string> select_detector(const Hdf5Reader& file, const std::string& entry,
                                    const Paths& instruments, const std::string& data) {
  Paths detectors = find_groups(file, instruments, "detector");
  prefer_paths(detectors, [&](const auto& path) { return file.open_dataset(path + "/x_pixel_size").ok(); });
  // The frames of an EIGER master's links belong to the EIGER, even if another detector has frames too.
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_data_links, file.has_link(data + "/data_000001"));
  prefer_paths(detectors, [&](const auto& path) {
    return has_data_links ? !file.list_children(path + "/detectorSpecific").empty()
                          : read_shape(file, path + "/data").size() >= 3;
  });
  prefer_paths(detectors, [](const auto& path) { return path.ends_with("/detector"); });
  if (detectors.size() > 1)
    return make_input_error("the file has several area detectors: {}", fmt::join(detectors, ", "));
  return detectors.empty() ? entry + "/instrument/detector" : detectors.front();
}

/// Returns the group of the channel at index 0 of the frames. An older file has no such group.
std::string find_channel_group(const Hdf5Reader& file, const std::string& data, const std::string& detector) {
  const auto make_path = [&](std::string_view name) { return fmt::format("{}/{}_channel", detector, name); };
  const Result<Hdf5Dataset> channels = file.open_dataset(data + "/channel");
  if (channels.ok() && !channels->read_first_text().empty()) return make_path(channels->read_first_text());
  const auto* name = std::ranges::find_if(kChannelNames, [&](const char* candidate) {
    return !file.list_children(make_path(candidate)).empty();
  });
  return make_path(name == std::end(kChannelNames) ? kChannelNames[0] : *name);
}

Paths list_frame_candidates(const Hdf5Reader& file, const std::string& detector, const Paths& data_groups) {
  Paths paths{detector + "/data"};
  for (const std::string& group : data_groups) {
    const std::string signal = file.read_text_attribute(group, "signal");
    paths.push_back(fmt::format("{}/{}", group, signal.empty() ? "data" : signal));
  }
  prefer_paths(paths, [&](const auto& path) { return read_shape(file, path).size() >= 3; });
  return paths;
}

}  // namespace

Result<ScanLayout> make_entry_layout(const Hdf5Reader& file, const std::string& entry) {
  const Paths instruments = find_groups(file, {entry}, "instrument");
  const Paths samples = find_groups(file, {entry}, "sample");
  const Paths beams = find_groups(file, concatenate_paths(instruments, samples), "beam");
  const Paths monochromators = find_groups(file, instruments, "monochromator");
  const Paths data_groups = find_groups(file, {entry}, "data");
  const std::string data = data_groups.empty() ? entry + "/data" : data_groups.front();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string detector, select_detector(file, entry, instruments, data));
  const std::string specific = detector + "/detectorSpecific";
  const std::string channel = find_channel_group(file, data, detector);
  const Paths frames = list_frame_candidates(file, detector, data_groups);
  const std::vector<uint64_t> shape = read_shape(file, frames.front());
  const auto read_count = [&](const char* name) {
    const Result<std::optional<double>> count = read_number(file, {specific + name});
    return count.ok() ? count->value_or(1) : 1;
  };
  const bool is_raster =
      shape.size() == 4 &&
      (shape[1] > std::size(kChannelNames) ||
       (shape[1] > 1 && file.list_children(channel).empty() &&
        read_count("/nimages") * read_count("/ntrigger") == static_cast<double>(shape[0] * shape[1])));
  const auto list_coordinates = [&](const std::string& axis) {
    return concatenate_paths(join_paths(samples, {axis + "_translation"}),
                             join_paths(data_groups, {"sample_" + axis}));
  };
  return ScanLayout{.entry = entry,
                    .sample = samples.empty() ? entry + "/sample" : samples.front(),
                    .data = data,
                    .frames = frames,
                    .x_translations = list_coordinates("x"),
                    .y_translations = list_coordinates("y"),
                    .wavelength = concatenate_paths(join_paths(beams, {"incident_wavelength", "wavelength"}),
                                                    join_paths(monochromators, {"wavelength"})),
                    .photon_energy = concatenate_paths(
                        join_paths(concatenate_paths(beams, monochromators), {"incident_energy", "energy"}),
                        {specific + "/photon_energy"}),
                    .detector_distance = join_paths({detector}, {"detector_distance", "distance"}),
                    .pixel_height = join_paths({detector}, {"y_pixel_size", "x_pixel_size"}),
                    .pixel_width = join_paths({detector}, {"x_pixel_size", "y_pixel_size"}),
                    .beam_row = {detector + "/beam_center_y"},
                    .beam_column = {detector + "/beam_center_x"},
                    .saturation_value = {channel + "/saturation_value", detector + "/saturation_value",
                                         specific + "/countrate_correction_count_cutoff"},
                    .underload_value = join_paths({channel, detector}, {"underload_value"}),
                    .mask = join_paths({channel, detector, specific}, {"pixel_mask"}),
                    .frames_per_trigger = {specific + "/nimages"},
                    .trigger_count = {specific + "/ntrigger"},
                    .second_axis = is_raster ? SecondAxis::kRasterColumn : SecondAxis::kChannel,
                    .mask_defect_bits = kNexusDefectBits,
                    .metres_per_wavelength_unit = kMetresPerAngstrom};
}

}  // namespace lockstep::ptycho
