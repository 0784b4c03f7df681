#include "ptycho/formats/files/hdf5_scan_file.h"

#include <algorithm>
#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/metadata_reader.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kBatchSizeBytes = size_t{8} << 20;

/// Accepts 2 or 3 coordinates along the last axis, or else along the first.
Result<std::vector<Translation>> read_translation_dataset(const Hdf5Dataset& dataset, uint64_t frame_count,
                                                          double metres_per_unit) {
  const std::vector<uint64_t>& shape = dataset.get_shape();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, dataset.read_values<double>(3 * kMaximumScanFrameCount));
  const auto count_positions = [&](uint64_t axis_size) {
    return axis_size == 2 || axis_size == 3 ? values.size() / axis_size : 0;
  };
  if (shape.size() < 2 || count_positions(shape.front()) + count_positions(shape.back()) == 0) {
    return make_input_error("{} has the shape {}, expected ({}, 3)", dataset.get_path(), format_shape(shape),
                            frame_count);
  }
  const bool is_transposed = count_positions(shape.back()) != frame_count;
  if (is_transposed && count_positions(shape.front()) != frame_count) {
    return make_input_error("the scan has {} frames, but {} has {} positions", frame_count,
                            dataset.get_path(),
                            std::max(count_positions(shape.front()), count_positions(shape.back())));
  }
  std::vector<Translation> translations;
  for (size_t index = 0; index < frame_count; ++index) {
    const double x = values[is_transposed ? index : index * shape.back()];
    const double y = values[is_transposed ? index + frame_count : index * shape.back() + 1];
    if (!std::isfinite(x) || !std::isfinite(y)) {
      return make_input_error("position {} in {} is ({}, {})", index, dataset.get_path(), x, y);
    }
    translations.push_back({x * metres_per_unit, y * metres_per_unit});
  }
  return translations;
}

/// Returns whether `source` puts all frames of a dataset at consecutive indices of `dataset`.
bool maps_whole_frames(const VirtualSource& source, const Hdf5Dataset& dataset) {
  std::vector<uint64_t> shape;
  for (size_t axis = 0; axis < dataset.get_shape().size(); ++axis) {
    shape.push_back(source.last_coordinates[axis] - source.first_coordinates[axis] + 1);
  }
  const Result<Hdf5Dataset> frames = open_virtual_source(source);
  const Result<uint64_t> element_count = count_array_elements(shape, source.element_count);
  if (!frames.ok() || !element_count.ok() ||
      !std::equal(shape.end() - 2, shape.end(), dataset.get_shape().end() - 2))
    return false;
  if (shape.size() > frames->get_shape().size() && shape[1] == 1) shape.erase(shape.begin() + 1);
  return frames->get_shape() == shape;
}

/// Returns the datasets that `dataset` concatenates, or nothing if it is not such a virtual dataset.
std::vector<VirtualSource> list_concatenated_sources(const Hdf5Dataset& dataset, SecondAxis second_axis) {
  const bool has_channels = dataset.get_shape().size() == 4 && second_axis == SecondAxis::kChannel;
  if (dataset.get_shape().size() != 3 && !has_channels) return {};
  std::vector<VirtualSource> sources = dataset.list_virtual_sources();
  std::erase_if(sources,
                [&](const VirtualSource& source) { return has_channels && source.first_coordinates[1] > 0; });
  std::ranges::sort(sources, {}, &VirtualSource::first_coordinates);
  uint64_t frame_count = 0;
  for (const VirtualSource& source : sources) {
    if (source.first_coordinates[0] != frame_count || !maps_whole_frames(source, dataset)) return {};
    frame_count = source.last_coordinates[0] + 1;
  }
  if (frame_count != dataset.get_shape().front()) return {};
  return sources;
}

}  // namespace

Result<Hdf5ScanFile> Hdf5ScanFile::open(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Reader reader, Hdf5Reader::open(path));
  LOCKSTEP_ASSIGN_OR_RETURN(ScanLayout layout, detect_scan_layout(reader));
  Hdf5ScanFile file(std::move(reader), std::move(layout));
  LOCKSTEP_RETURN_IF_ERROR(file.index_datasets());
  return file;
}

// Unlike a virtual dataset, its sources give compressed chunks, which need no plugin and no recompression.
Status Hdf5ScanFile::list_sources() {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_frame_datasets(file_, layout_));
  LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Dataset first_dataset, file_.open_dataset(paths.front()));
  if (paths.size() == 1) sources_ = list_concatenated_sources(first_dataset, layout_.second_axis);
  if (!sources_.empty()) return {};
  for (const std::string& path : paths) sources_.push_back({.dataset_path = path});
  return {};
}

Status Hdf5ScanFile::index_datasets() {
  LOCKSTEP_RETURN_IF_ERROR(list_sources());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto underload, file_.find_dataset(layout_.underload_value));
  if (underload) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto values, underload->read_values<double>(kMaximumScanFrameCount));
    underload_value_ = values.front();
  }
  for (size_t index = 0; index < sources_.size(); ++index) {
    LOCKSTEP_RETURN_IF_ERROR(select_dataset(index));
    const FrameShape shape = dataset_->get_frame_shape();
    if (index > 0 && shape != frame_metadata_.detector_shape) {
      return make_input_error("frame {} is {} x {}, unlike the earlier ones", frame_metadata_.frame_count,
                              shape.height, shape.width);
    }
    const uint64_t first_index = first_frame_indices_.emplace_back(frame_metadata_.frame_count);
    frame_metadata_ = {first_index + dataset_->get_frame_count(), shape, dataset_->get_pixel_type()};
    LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(frame_metadata_));
    const uint64_t stride = dataset_->count_frames_in_whole_chunks(kBatchSizeBytes);
    for (uint64_t frame_index = first_index; frame_index < frame_metadata_.frame_count;
         frame_index += stride) {
      batch_indices_.push_back(frame_index);
    }
  }
  return {};
}

Result<ScanMetadata> Hdf5ScanFile::read_metadata(const GeometryOptions& options) const {
  ScanMetadata metadata = frame_metadata_;
  LOCKSTEP_RETURN_IF_ERROR(read_scan_metadata(file_, layout_, options, metadata));
  LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(metadata));
  return metadata;
}

Result<std::vector<Translation>> Hdf5ScanFile::read_translations(
    std::optional<double> metres_per_unit) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file_.find_dataset(layout_.translations));
  if (!dataset) return Status(ErrorCode::kNotFound, "the file has no positions");
  if (!metres_per_unit) {
    LOCKSTEP_ASSIGN_OR_RETURN(metres_per_unit, read_length_unit(*dataset));
  }
  return read_translation_dataset(*dataset, frame_metadata_.frame_count, *metres_per_unit);
}

// Only one dataset is open, because a scan can have more data files than a process has descriptors.
Status Hdf5ScanFile::select_dataset(size_t index) {
  if (dataset_ && dataset_index_ == index) return {};
  const VirtualSource& source = sources_[index];
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, source.file_path.empty()
                                                     ? file_.open_dataset(source.dataset_path)
                                                     : open_virtual_source(source));
  LOCKSTEP_ASSIGN_OR_RETURN(dataset_,
                            FrameDataset::create(std::move(dataset), layout_.second_axis, underload_value_));
  dataset_index_ = index;
  return {};
}

Result<FrameView> Hdf5ScanFile::read_frame(uint64_t frame_index) {
  const auto first_index = std::ranges::upper_bound(first_frame_indices_, frame_index) - 1;
  LOCKSTEP_RETURN_IF_ERROR(select_dataset(first_index - first_frame_indices_.begin()));
  if (frame_index - *first_index >= dataset_->get_frame_count()) {
    return make_input_error("{} has only {} frames", sources_[dataset_index_].dataset_path,
                            dataset_->get_frame_count());
  }
  return dataset_->read_frame(frame_index - *first_index);
}

}  // namespace lockstep::ptycho
