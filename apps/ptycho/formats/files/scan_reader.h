// Reads a scan from a CXI, NXcxi_ptycho or EIGER master file (docs/input-formats.md).
#pragma once

#include <filesystem>
#include <memory>

#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// Every error names the file. Not thread-safe.
class ScanReader {
 public:
  /// Recognizes the format from the file's content. A value that `options` replace may be unreadable.
  static Result<std::unique_ptr<ScanReader>> open(const std::filesystem::path& path,
                                                  const GeometryOptions& options = {});
  virtual ~ScanReader() = default;

  virtual const ScanMetadata& get_metadata() const = 0;

  /// Returns one finite translation per frame. Returns kNotFound if the file has none, and kInvalidArgument
  /// if their count differs from the frame count. `metres_per_unit` overrides the unit in the file.
  virtual Result<std::vector<Translation>> read_translations(std::optional<double> metres_per_unit) = 0;

  /// Returns a valid, compressed frame, which lasts until the next call. Ascending order is fastest.
  virtual Result<FrameView> read_frame(uint64_t frame_index) = 0;
};

}  // namespace lockstep::ptycho
