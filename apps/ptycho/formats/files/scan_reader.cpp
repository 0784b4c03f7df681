#include "ptycho/formats/files/scan_reader.h"

#include <algorithm>
#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/metadata_reader.h"

namespace lockstep::ptycho {
namespace {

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

class Hdf5ScanReader final : public ScanReader {
 public:
  Hdf5ScanReader(std::filesystem::path path, Hdf5Reader file)
      : path_(std::move(path)), file_(std::move(file)) {}

  Status read_metadata(const GeometryOptions& options) {
    LOCKSTEP_ASSIGN_OR_RETURN(layout_, detect_scan_layout(file_));
    LOCKSTEP_ASSIGN_OR_RETURN(dataset_paths_, list_frame_datasets(file_, layout_));
    for (size_t index = 0; index < dataset_paths_.size(); ++index) {
      LOCKSTEP_RETURN_IF_ERROR(select_dataset(index));
      const FrameShape shape = dataset_->get_frame_shape();
      if (index > 0 && shape != metadata_.detector_shape) {
        return make_input_error("the frames of {} are {} x {}, unlike the earlier ones",
                                dataset_paths_[index], shape.height, shape.width);
      }
      metadata_.detector_shape = shape;
      metadata_.pixel_type = dataset_->get_pixel_type();
      first_frame_indices_.push_back(metadata_.frame_count);
      metadata_.frame_count += dataset_->get_frame_count();
    }
    LOCKSTEP_RETURN_IF_ERROR(read_scan_metadata(file_, layout_, options, metadata_));
    return validate_scan_metadata(metadata_);
  }

  const ScanMetadata& get_metadata() const override { return metadata_; }

  Result<std::vector<Translation>> read_translations(std::optional<double> metres_per_unit) override {
    initialize_hdf5();
    LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset,
                              add_path_to_error(path_, file_.find_dataset(layout_.translations)));
    if (!dataset) return make_error(ErrorCode::kNotFound, "{} has no positions", path_.string());
    if (!metres_per_unit) {
      LOCKSTEP_ASSIGN_OR_RETURN(metres_per_unit, add_path_to_error(path_, read_length_unit(*dataset)));
    }
    return add_path_to_error(path_,
                             read_translation_dataset(*dataset, metadata_.frame_count, *metres_per_unit));
  }

  Result<FrameView> read_frame(uint64_t frame_index) override {
    initialize_hdf5();
    Result<FrameView> frame = read_frame_from_dataset(frame_index);
    if (!frame.ok())
      return frame.status().with_context(fmt::format("{}: frame {}", path_.string(), frame_index));
    return frame;
  }

 private:
  /// Only one dataset is open, because a scan can have more data files than a process has descriptors.
  Status select_dataset(size_t index) {
    if (dataset_ && dataset_index_ == index) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, file_.open_dataset(dataset_paths_[index]));
    LOCKSTEP_ASSIGN_OR_RETURN(dataset_, FrameDataset::create(std::move(dataset), layout_.second_axis));
    dataset_index_ = index;
    return {};
  }

  Result<FrameView> read_frame_from_dataset(uint64_t frame_index) {
    const auto first_index = std::ranges::upper_bound(first_frame_indices_, frame_index) - 1;
    LOCKSTEP_RETURN_IF_ERROR(select_dataset(first_index - first_frame_indices_.begin()));
    if (frame_index - *first_index >= dataset_->get_frame_count()) {
      return make_input_error("{} has only {} frames", dataset_paths_[dataset_index_],
                              dataset_->get_frame_count());
    }
    return dataset_->read_frame(frame_index - *first_index);
  }

  std::filesystem::path path_;
  Hdf5Reader file_;
  ScanLayout layout_;
  ScanMetadata metadata_;
  std::vector<std::string> dataset_paths_;
  std::vector<uint64_t> first_frame_indices_;  ///< Of each dataset.
  std::optional<FrameDataset> dataset_;
  size_t dataset_index_ = 0;
};

}  // namespace

Result<std::unique_ptr<ScanReader>> ScanReader::open(const std::filesystem::path& path,
                                                     const GeometryOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(check_input_path(path));
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Reader file, add_path_to_error(path, Hdf5Reader::open(path)));
  auto reader = std::make_unique<Hdf5ScanReader>(path, std::move(file));
  LOCKSTEP_RETURN_IF_ERROR(reader->read_metadata(options).with_context(path.string()));
  return reader;
}

}  // namespace lockstep::ptycho
