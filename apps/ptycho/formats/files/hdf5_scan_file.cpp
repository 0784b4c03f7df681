#include "ptycho/formats/files/hdf5_scan_file.h"

#include <algorithm>
#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/frame_sources.h"
#include "ptycho/formats/files/metadata_reader.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kBatchSizeBytes = size_t{8} << 20;

Result<double> select_length_unit(const Hdf5Dataset& dataset, std::optional<double> metres_per_unit) {
  return metres_per_unit ? *metres_per_unit : read_length_unit(dataset);
}

/// Accepts 2 or 3 coordinates along the last axis, or else along the first.
Result<std::vector<Translation>> read_translation_table(const Hdf5Dataset& dataset, uint64_t frame_count,
                                                        std::optional<double> metres_per_unit) {
  const std::vector<uint64_t>& shape = dataset.get_shape();
  LOCKSTEP_ASSIGN_OR_RETURN(const double factor, select_length_unit(dataset, metres_per_unit));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, dataset.read_values<double>(3 * kMaximumScanFrameCount));
  const auto count_positions = [&](uint64_t axis_size) {
    return axis_size == 2 || axis_size == 3 ? values.size() / axis_size : 0;
  };
  if (shape.size() < 2 || count_positions(shape.front()) + count_positions(shape.back()) == 0) {
    return make_input_error("{} has the shape {}, expected ({}, 3)", dataset.get_path(), format_shape(shape),
                            frame_count);
  }
  const bool is_transposed =
      count_positions(shape.back()) != frame_count &&
      (count_positions(shape.back()) == 0 || count_positions(shape.front()) == frame_count);
  const size_t position_count = count_positions(is_transposed ? shape.front() : shape.back());
  std::vector<Translation> translations;
  for (size_t index = 0; index < position_count; ++index) {
    translations.push_back(
        {factor * values[is_transposed ? index : index * shape.back()],
         factor * values[is_transposed ? index + position_count : index * shape.back() + 1]});
  }
  return translations;
}

Result<std::vector<Translation>> read_translation_axes(const Hdf5Reader& file, const ScanLayout& layout,
                                                       std::optional<double> metres_per_unit) {
  std::vector<Translation> translations;
  for (const auto& [paths, axis] : {std::pair(&layout.x_translations, &Translation::x),
                                    std::pair(&layout.y_translations, &Translation::y)}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file.find_dataset(*paths));
    if (!dataset || dataset->get_shape().empty())
      return Status(ErrorCode::kNotFound, "the file has no positions");
    LOCKSTEP_ASSIGN_OR_RETURN(const double factor, select_length_unit(*dataset, metres_per_unit));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto values, dataset->read_values<double>(kMaximumScanFrameCount));
    if (!translations.empty() && translations.size() != values.size())
      return make_input_error("{} has {} values, but x has {}", dataset->get_path(), values.size(),
                              translations.size());
    translations.resize(values.size());
    for (size_t index = 0; index < values.size(); ++index) translations[index].*axis = factor * values[index];
  }
  return translations;
}

}  // namespace

Result<Hdf5ScanFile> Hdf5ScanFile::open(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Reader reader, Hdf5Reader::open(path));
  LOCKSTEP_ASSIGN_OR_RETURN(ScanLayout layout, detect_scan_layout(reader));
  Hdf5ScanFile file(std::move(reader), std::move(layout));
  LOCKSTEP_RETURN_IF_ERROR(file.index_datasets());
  return file;
}

Status Hdf5ScanFile::index_datasets() {
  LOCKSTEP_ASSIGN_OR_RETURN(FrameSources frames, list_frame_sources(file_, layout_));
  sources_ = std::move(frames.sources);
  conventions_.underload_value =
      ignore_optional_error(read_number(file_, layout_.underload_value), warnings_);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dark_frames, file_.find_dataset(layout_.dark_frames));
  conventions_.has_dark_frames = dark_frames && dark_frames->get_shape().size() >= 2;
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
  const auto read_count = [&](const ScanLayout::Paths& paths) {
    return ignore_optional_error(read_number(file_, paths), warnings_).value_or(1);
  };
  const double planned_count = read_count(layout_.frames_per_trigger) * read_count(layout_.trigger_count);
  counts_.recorded = frame_metadata_.frame_count;
  const bool has_planned_more = planned_count > static_cast<double>(counts_.recorded);
  counts_.planned = has_planned_more ? static_cast<uint64_t>(std::min(planned_count, 0x1p63))
                                     : frames.planned_length * dataset_->get_frames_per_row();
  counts_.is_aborted = frames.is_truncated || has_planned_more;
  if (counts_.is_aborted) {
    warnings_.push_back(
        fmt::format("the file ends after {} frames: the scan was aborted, or its last data files are absent",
                    frame_metadata_.frame_count));
  }
  return {};
}

Result<ScanMetadata> Hdf5ScanFile::read_metadata(const GeometryOptions& options) {
  ScanMetadata metadata = frame_metadata_;
  LOCKSTEP_RETURN_IF_ERROR(read_scan_metadata(file_, layout_, options, metadata, warnings_));
  LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(metadata));
  return metadata;
}

Result<std::vector<uint64_t>> Hdf5ScanFile::read_missing_indices() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file_.find_dataset(layout_.missing_frames));
  return dataset ? dataset->read_values<uint64_t>(kMaximumScanFrameCount) : std::vector<uint64_t>();
}

Result<std::vector<Translation>> Hdf5ScanFile::read_translations(
    std::optional<double> metres_per_unit) const {
  const uint64_t frame_count = frame_metadata_.frame_count;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto table, file_.find_dataset(layout_.translations));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<Translation> translations,
                            table ? read_translation_table(*table, frame_count, metres_per_unit)
                                  : read_translation_axes(file_, layout_, metres_per_unit));
  if (table && table->get_shape().size() == 3 && dataset_->get_frames_per_row() > 1) {
    const std::vector<uint64_t>& shape = table->get_shape();
    if (shape[shape[0] * shape[1] == translations.size() ? 1 : 2] != dataset_->get_frames_per_row()) {
      return make_input_error("{} has the shape {}, but a row of the raster has {} frames", table->get_path(),
                              format_shape(shape), dataset_->get_frames_per_row());
    }
  }
  if (!counts_.accepts_position_count(translations.size())) {
    return make_input_error("the scan has {} frames, but the file has {} positions", frame_count,
                            translations.size());
  }
  // A writer that stops early leaves zeros in a dataset that it created with its planned size.
  const auto last_written =
      std::find_if(translations.rbegin(), translations.rend(),
                   [](Translation translation) { return translation.x != 0 || translation.y != 0; });
  if (last_written != translations.rend() && last_written - translations.rbegin() > 1)
    std::fill(translations.rbegin(), last_written, Translation{NAN, NAN});
  const auto is_unknown = [](Translation translation) {
    return !std::isfinite(translation.x + translation.y);
  };
  if (std::ranges::all_of(translations, is_unknown))
    return make_input_error("no position in the file is finite");
  std::ranges::replace_if(translations, is_unknown, Translation{NAN, NAN});
  return translations;
}

// Only one dataset is open, because a scan can have more data files than a process has descriptors.
Status Hdf5ScanFile::select_dataset(size_t index) {
  if (dataset_ && dataset_index_ == index) return {};
  const VirtualSource& source = sources_[index];
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, source.file_path.empty()
                                                     ? file_.open_partial_dataset(source.dataset_path)
                                                     : open_virtual_source(source));
  if (sources_.size() == 1) dataset.truncate_to_sources();
  LOCKSTEP_RETURN_IF_ERROR(dataset.check_virtual_sources());
  LOCKSTEP_ASSIGN_OR_RETURN(dataset_,
                            FrameDataset::create(std::move(dataset), layout_.second_axis, conventions_));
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
