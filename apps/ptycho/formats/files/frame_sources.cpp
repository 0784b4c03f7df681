#include "ptycho/formats/files/frame_sources.h"

#include <algorithm>

#include "ptycho/formats/files/array_shape.h"

namespace lockstep::ptycho {
namespace {

/// Returns the frame count of `source` if it puts all frames of a dataset at consecutive indices of
/// `dataset`.
std::optional<uint64_t> count_whole_frames(const VirtualSource& source, const Hdf5Dataset& dataset) {
  std::vector<uint64_t> shape;
  for (size_t axis = 0; axis < dataset.get_shape().size(); ++axis) {
    shape.push_back(source.last_coordinates[axis] - source.first_coordinates[axis] + 1);
  }
  const Result<Hdf5Dataset> frames = open_virtual_source(source);
  const Result<uint64_t> element_count = count_array_elements(shape, source.element_count);
  if (!frames.ok() || !element_count.ok() ||
      !std::equal(shape.end() - 2, shape.end(), dataset.get_shape().end() - 2))
    return std::nullopt;
  if (shape.size() > frames->get_shape().size() && shape[1] == 1) shape.erase(shape.begin() + 1);
  if (!frames->get_shape().empty()) shape[0] = std::min(shape[0], frames->get_shape()[0]);
  return frames->get_shape() == shape ? std::optional(shape[0]) : std::nullopt;
}

/// Returns no sources unless `dataset` is a virtual dataset that concatenates them. Unlike that dataset, its
/// sources give compressed chunks, which need no plugin and no recompression.
FrameSources list_concatenated_sources(const Hdf5Dataset& dataset, SecondAxis second_axis) {
  const bool has_channels = dataset.get_shape().size() == 4 && second_axis == SecondAxis::kChannel;
  if (dataset.get_shape().size() != 3 && !has_channels) return {};
  std::vector<VirtualSource> sources = dataset.list_virtual_sources();
  std::erase_if(sources,
                [&](const VirtualSource& source) { return has_channels && source.first_coordinates[1] > 0; });
  std::ranges::sort(sources, {}, &VirtualSource::first_coordinates);
  while (!sources.empty() && is_absent_file(sources.back().file_path)) sources.pop_back();
  uint64_t frame_count = 0;
  for (const VirtualSource& source : sources) {
    const std::optional<uint64_t> source_frame_count = count_whole_frames(source, dataset);
    if (source.first_coordinates[0] != frame_count || !source_frame_count) return {};
    frame_count += *source_frame_count;
  }
  if (!sources.empty() && sources.back().first_coordinates[0] == frame_count) sources.pop_back();
  return {std::move(sources), frame_count < dataset.get_shape().front()};
}

}  // namespace

Result<FrameSources> list_frame_sources(const Hdf5Reader& file, const ScanLayout& layout) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<std::string> paths, list_frame_datasets(file, layout));
  FrameSources frames;
  if (paths.size() == 1) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Dataset dataset, file.open_partial_dataset(paths.front()));
    frames = list_concatenated_sources(dataset, layout.second_axis);
    if (!frames.sources.empty()) return frames;
  }
  const auto is_unrecorded = [&](const std::string& path) {
    const Result<Hdf5Dataset> dataset = file.open_partial_dataset(path);
    return dataset.ok() ? dataset->is_empty() : file.links_to_absent_file(path);
  };
  const size_t link_count = paths.size();
  while (paths.size() > 1 && is_unrecorded(paths.back())) paths.pop_back();
  for (const std::string& path : paths) frames.sources.push_back({.dataset_path = path});
  frames.is_truncated = paths.size() < link_count;
  return frames;
}

}  // namespace lockstep::ptycho
