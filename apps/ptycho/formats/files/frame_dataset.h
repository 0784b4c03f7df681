// Reads the frames of one HDF5 dataset.
#pragma once

#include "ptycho/formats/files/pixel_converter.h"

namespace lockstep::ptycho {

/// The meaning of the second axis of a four-dimensional dataset.
enum class SecondAxis {
  kRasterColumn,  ///< Every index is a frame.
  kChannel,       ///< Only index 0 is read.
};

class FrameDataset {
 public:
  static Result<FrameDataset> create(Hdf5Dataset dataset, SecondAxis second_axis,
                                     const PixelConventions& conventions);

  uint64_t get_frame_count() const { return dataset_.get_shape().front() * frames_per_row_; }
  uint64_t get_frames_per_row() const { return frames_per_row_; }
  FrameShape get_frame_shape() const { return shape_; }
  PixelType get_pixel_type() const { return converter_.get_pixel_type(); }
  /// Returns the number of frames in the fewest chunks that exceed `size_bytes` without compression.
  uint64_t count_frames_in_whole_chunks(size_t size_bytes) const {
    return (1 + size_bytes / (frames_per_batch_ * frame_size_bytes_)) * frames_per_batch_;
  }

  /// The result lasts until the next call.
  Result<FrameView> read_frame(uint64_t frame_index);

 private:
  FrameDataset(Hdf5Dataset dataset, FrameShape shape, uint64_t frames_per_row,
               const PixelConventions& conventions);

  /// Returns the axis along which consecutive frames lie.
  size_t get_frame_axis() const { return frames_per_row_ > 1 ? 1 : 0; }
  std::vector<hsize_t> get_frame_coordinates(uint64_t frame_index) const;
  std::vector<hsize_t> get_batch_shape(uint64_t frame_count) const;
  std::optional<FrameView> read_chunk(uint64_t frame_index);
  Status read_batch(uint64_t frame_index);

  Hdf5Dataset dataset_;
  FrameShape shape_;
  uint64_t frames_per_row_;
  PixelConverter converter_;
  size_t frame_size_bytes_ = 0;
  std::optional<FrameEncoding> chunk_encoding_;  ///< Set if each chunk is one frame in that encoding.
  uint64_t frames_per_batch_ = 1;                ///< Frames that share a chunk are read together.
  uint64_t first_batch_index_ = 0;
  uint64_t batch_frame_count_ = 0;
  std::vector<std::byte> batch_;
  std::vector<std::byte> chunk_;
};

}  // namespace lockstep::ptycho
