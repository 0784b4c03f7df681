#include "ptycho/formats/files/frame_dataset.h"

#include <algorithm>
#include <array>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kMaximumBatchSizeBytes = size_t{1} << 30;

std::optional<FrameEncoding> find_filter_encoding(const Hdf5Handle& properties) {
  constexpr H5Z_filter_t kLz4Filter = 32004;
  constexpr H5Z_filter_t kBitshuffleFilter = 32008;
  constexpr unsigned kBitshuffleLz4Mode = 2;
  if (H5Pget_nfilters(properties.get()) != 1) return std::nullopt;
  std::array<unsigned, 5> parameters{};
  size_t parameter_count = parameters.size();
  const H5Z_filter_t filter =
      H5Pget_filter2(properties.get(), 0, nullptr, &parameter_count, parameters.data(), 0, nullptr, nullptr);
  if (filter == kLz4Filter) return FrameEncoding::kLz4Blocks;
  if (filter == kBitshuffleFilter && parameters.back() == kBitshuffleLz4Mode)
    return FrameEncoding::kBitshuffleLz4;
  return std::nullopt;
}

}  // namespace

Result<FrameDataset> FrameDataset::create(Hdf5Dataset dataset, SecondAxis second_axis,
                                          const PixelConventions& conventions) {
  const std::span<const uint64_t> sizes = dataset.get_shape();
  const std::string description = fmt::format("{} has the shape {}", dataset.get_path(), format_shape(sizes));
  if (sizes.size() != 3 && sizes.size() != 4)
    return make_input_error("{}, expected (frames, height, width)", description);
  if (!count_array_elements(sizes.first(sizes.size() - 2), kMaximumScanFrameCount).ok()) {
    return make_input_error("{}, expected 1 to {} frames", description, kMaximumScanFrameCount);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameShape shape,
                            make_detector_shape(sizes[sizes.size() - 2], sizes.back()));
  const uint64_t frames_per_row =
      sizes.size() == 4 && second_axis == SecondAxis::kRasterColumn ? sizes[1] : 1;
  return FrameDataset(std::move(dataset), shape, frames_per_row, conventions);
}

FrameDataset::FrameDataset(Hdf5Dataset dataset, FrameShape shape, uint64_t frames_per_row,
                           const PixelConventions& conventions)
    : dataset_(std::move(dataset)),
      shape_(shape),
      frames_per_row_(frames_per_row),
      converter_(dataset_, conventions) {
  const Hdf5Handle type(H5Dget_type(dataset_.get_id()));
  frame_size_bytes_ = shape_.pixel_count() * get_pixel_size_bytes(get_pixel_type());

  const Hdf5Handle properties(H5Dget_create_plist(dataset_.get_id()));
  if (H5Pget_layout(properties.get()) != H5D_CHUNKED) return;
  std::vector<hsize_t> chunk_shape(dataset_.get_shape().size());
  H5Pget_chunk(properties.get(), static_cast<int>(chunk_shape.size()), chunk_shape.data());
  frames_per_batch_ =
      std::clamp<uint64_t>(chunk_shape[get_frame_axis()], 1, kMaximumBatchSizeBytes / frame_size_bytes_);
  if (chunk_shape == get_batch_shape(1) &&
      H5Tequal(type.get(), make_hdf5_pixel_type(get_pixel_type()).get()) > 0) {
    chunk_encoding_ = find_filter_encoding(properties);
  }
}

Result<FrameView> FrameDataset::read_frame(uint64_t frame_index) {
  LOCKSTEP_CHECK(frame_index < get_frame_count());
  if (const std::optional<FrameView> chunk = read_chunk(frame_index)) {
    LOCKSTEP_RETURN_IF_ERROR(validate_frame(*chunk));
    if (!converter_.changes_pixels()) return *chunk;
    std::vector<std::byte> buffer;
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, decompress_frame(*chunk, buffer));
    chunk_.assign(frame.bytes.begin(), frame.bytes.end());
    converter_.convert_frame(chunk_);
    return FrameView{shape_, get_pixel_type(), FrameEncoding::kRaw, chunk_};
  }
  if (frame_index - first_batch_index_ >= batch_frame_count_)
    LOCKSTEP_RETURN_IF_ERROR(read_batch(frame_index));
  const ByteSpan pixels(&batch_[(frame_index - first_batch_index_) * frame_size_bytes_], frame_size_bytes_);
  return FrameView{shape_, get_pixel_type(), FrameEncoding::kRaw, pixels};
}

std::vector<hsize_t> FrameDataset::get_frame_coordinates(uint64_t frame_index) const {
  std::vector<hsize_t> coordinates = {frame_index / frames_per_row_, frame_index % frames_per_row_};
  coordinates.resize(dataset_.get_shape().size());
  return coordinates;
}

std::vector<hsize_t> FrameDataset::get_batch_shape(uint64_t frame_count) const {
  std::vector<hsize_t> shape(dataset_.get_shape().size() - 2, 1);
  shape[get_frame_axis()] = frame_count;
  shape.insert(shape.end(), {shape_.height, shape_.width});
  return shape;
}

// Returns nothing for a chunk that is unwritten or unreadable, which read_batch then fills or reports.
std::optional<FrameView> FrameDataset::read_chunk(uint64_t frame_index) {
  if (!chunk_encoding_) return std::nullopt;
  const std::vector<hsize_t> start = get_frame_coordinates(frame_index);
  hsize_t size_bytes = 0;
  H5Dget_chunk_storage_size(dataset_.get_id(), start.data(), &size_bytes);
  if (size_bytes == 0 || size_bytes > kMaximumBatchSizeBytes) return std::nullopt;
  chunk_.resize(size_bytes);
  uint32_t skipped_filters = 0;
  if (H5Dread_chunk(dataset_.get_id(), H5P_DEFAULT, start.data(), &skipped_filters, chunk_.data()) < 0)
    return std::nullopt;
  return FrameView{shape_, get_pixel_type(), skipped_filters == 0 ? *chunk_encoding_ : FrameEncoding::kRaw,
                   chunk_};
}

Status FrameDataset::read_batch(uint64_t frame_index) {
  const std::vector<hsize_t> start = get_frame_coordinates(frame_index);
  const size_t axis = get_frame_axis();
  const uint64_t frame_count =
      std::min(frames_per_batch_ - start[axis] % frames_per_batch_, dataset_.get_shape()[axis] - start[axis]);
  batch_frame_count_ = 0;
  batch_.resize(frame_count * frame_size_bytes_);
  const Hdf5Handle type = converter_.make_memory_type();
  LOCKSTEP_RETURN_IF_ERROR(dataset_.read_hyperslab(start, get_batch_shape(frame_count), type, batch_.data()));
  for (size_t offset = 0; offset < batch_.size(); offset += frame_size_bytes_) {
    converter_.convert_frame({&batch_[offset], frame_size_bytes_});
  }
  first_batch_index_ = frame_index;
  batch_frame_count_ = frame_count;
  return {};
}

}  // namespace lockstep::ptycho
