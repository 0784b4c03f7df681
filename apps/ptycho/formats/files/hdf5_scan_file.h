// The part of ScanReader that calls HDF5, and therefore runs in a ReaderProcess.
#pragma once

#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// Trivially copyable.
struct FrameCounts {
  /// Whether the scan has one position for each frame that it has, or for each that was planned.
  bool accepts_position_count(uint64_t count) const {
    return count == recorded || (count > recorded && (planned > recorded ? count == planned : is_aborted));
  }

  uint64_t recorded = 0;
  uint64_t planned = 0;  ///< 0 if the file does not give it.
  bool is_aborted = false;
};

class Hdf5ScanFile {
 public:
  static Result<Hdf5ScanFile> open(const std::filesystem::path& path);

  Result<ScanMetadata> read_metadata(const GeometryOptions& options);
  Result<std::vector<uint64_t>> read_missing_indices() const;
  Result<std::vector<Translation>> read_translations(std::optional<double> metres_per_unit) const;
  /// The result lasts until the next call.
  Result<FrameView> read_frame(uint64_t frame_index);

  /// Returns the first frame index of each batch. Batches share no chunks, so they can be read in parallel.
  const std::vector<uint64_t>& get_batch_indices() const { return batch_indices_; }
  const FrameCounts& get_frame_counts() const { return counts_; }
  /// Complete after read_metadata.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  Hdf5ScanFile(Hdf5Reader file, ScanLayout layout) : file_(std::move(file)), layout_(std::move(layout)) {}

  Status index_datasets();
  Status select_dataset(size_t index);

  Hdf5Reader file_;
  ScanLayout layout_;
  FrameCounts counts_;
  std::vector<std::string> warnings_;
  PixelConventions conventions_;
  ScanMetadata frame_metadata_;                ///< Only the count, the shape and the pixel type.
  std::vector<VirtualSource> sources_;         ///< An empty file_path means `file_`.
  std::vector<uint64_t> first_frame_indices_;  ///< Of each dataset.
  std::vector<uint64_t> batch_indices_;
  std::optional<FrameDataset> dataset_;
  size_t dataset_index_ = 0;
};

}  // namespace lockstep::ptycho
