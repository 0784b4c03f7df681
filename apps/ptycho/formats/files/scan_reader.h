// Reads a scan from a CXI, NeXus or EIGER master file (docs/input-formats.md).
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
  /// Whether `count` is that of the recorded frames, which the metadata counts, or that of an aborted scan's
  /// plan.
  virtual bool accepts_position_count(uint64_t count) const = 0;
  /// Returns the frames that the file does not list as missing, ascending.
  virtual std::vector<uint64_t> list_recorded_indices() const = 0;
  virtual const std::vector<std::string>& get_warnings() const = 0;

  /// Returns one translation per frame, NaN if it is unknown. An aborted scan may have more. Returns
  /// kNotFound if the file has none, and kInvalidArgument for another count. `metres_per_unit` overrides the
  /// unit in the file.
  virtual Result<std::vector<Translation>> read_translations(std::optional<double> metres_per_unit) = 0;

  /// Returns a valid, compressed frame, which lasts until the next call. Ascending order is fastest.
  virtual Result<FrameView> read_frame(uint64_t frame_index) = 0;
};

}  // namespace lockstep::ptycho
