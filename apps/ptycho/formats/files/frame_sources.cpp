#include "ptycho/formats/files/frame_sources.h"

#include <algorithm>

#include "ptycho/formats/files/array_shape.h"

namespace lockstep::ptycho {
namespace {

/// Whether `source` puts all frames of a dataset at consecutive indices of `dataset`.
bool maps_whole_frames(const VirtualSource& source, const Hdf5Dataset& dataset) {
  std::vector<uint64_t> shape;
  for (size_t axis = 0; axis < dataset.get_shape().size(); ++axis) {
    shape.push_back(source.last_coordinates[axis] - source.first_coordinates[axis] + 1);
  }
  if (!std::equal(shape.end() - 2, shape.end(), dataset.get_shape().end() - 2)) return false;
  if (shape.size() > source.whole_shape.size() && shape[1] == 1) shape.erase(shape.begin() + 1);
  return source.whole_shape == shape;
}

/// Returns no sources unless `dataset` is a virtual dataset that concatenates them. Unlike that dataset, its
/// sources give compressed chunks, which need no plugin and no recompression.
std::vector<VirtualSource> list_concatenated_sources(const Hdf5Dataset& dataset, SecondAxis second_axis) {
  const bool has_channels = dataset.get_shape().size() == 4 && second_axis == SecondAxis::kChannel;
  if (dataset.get_shape().size() != 3 && !has_channels) return {};
  std::vector<VirtualSource> sources;
  for (const VirtualSource& source : dataset.list_virtual_sources()) {
    if (source.element_count > 0 && !(has_channels && source.first_coordinates[1] > 0))
      sources.push_back(source);
  }
  std::ranges::sort(sources, {}, &VirtualSource::first_coordinates);
  uint64_t frame_count = 0;
  for (const VirtualSource& source : sources) {
    if (source.first_coordinates[0] != frame_count || !maps_whole_frames(source, dataset)) return {};
    frame_count = source.last_coordinates[0] + 1;
  }
  return sources;
}

/// An EIGER data file has the number of its first frame. After a short file, concatenation would pair all
/// later frames with other frames' positions.
Status check_frame_numbers(const Hdf5Reader& file, const std::vector<std::string>& paths) {
  std::optional<int64_t> expected_number;
  for (size_t index = 0; index < paths.size(); ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Dataset dataset, file.open_dataset(paths[index]));
    const std::optional<int64_t> number = dataset.read_integer_attribute("image_nr_low");
    if (expected_number && number > expected_number) {
      return make_input_error("{} begins with image {}, but {} ends with image {}, so it is incomplete",
                              paths[index], *number, paths[index - 1], *expected_number - 1);
    }
    expected_number = number;
    if (number && !dataset.get_shape().empty())
      *expected_number += static_cast<int64_t>(dataset.get_shape()[0]);
  }
  return {};
}

}  // namespace

Result<FrameSources> list_frame_sources(const Hdf5Reader& file, const ScanLayout& layout) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<std::string> paths, list_frame_datasets(file, layout));
  FrameSources frames;
  if (paths.size() == 1) {
    LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, file.open_partial_dataset(paths.front()));
    frames.sources = list_concatenated_sources(dataset, layout.second_axis);
    frames.planned_length = dataset.get_maximum_length();
    dataset.truncate_to_sources();
    frames.is_truncated =
        frames.planned_length > (frames.sources.empty() ? dataset.get_maximum_length()
                                                        : frames.sources.back().last_coordinates[0] + 1);
    if (frames.sources.empty()) frames.sources.push_back({.dataset_path = paths.front()});
    return frames;
  }
  const auto is_unrecorded = [&](const std::string& path) {
    const Result<Hdf5Dataset> dataset = file.open_partial_dataset(path);
    return dataset.ok() ? dataset->is_empty() : file.links_to_absent_file(path);
  };
  const size_t link_count = paths.size();
  while (paths.size() > 1 && is_unrecorded(paths.back())) paths.pop_back();
  LOCKSTEP_RETURN_IF_ERROR(check_frame_numbers(file, paths));
  for (const std::string& path : paths) frames.sources.push_back({.dataset_path = path});
  frames.is_truncated = paths.size() < link_count;
  return frames;
}

}  // namespace lockstep::ptycho
