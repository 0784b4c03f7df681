// Writes a scan as a file that is both CXI and NeXus (docs/formats/scan-file.md).
#pragma once

#include <filesystem>
#include <functional>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Returns a frame in any encoding, which lasts until the next call.
using FrameSource = std::function<Result<FrameView>(uint64_t frame_index)>;

/// Accepts a frame in any encoding. Returns kInvalidArgument, and omits the frame, if it is corrupt or if its
/// shape or pixel type differs from the scan's.
using FrameSink = std::function<Status(uint64_t frame_index, const FrameView& frame)>;

struct ScanFileContent {
  ScanMetadata metadata;
  std::vector<Translation> translations;  ///< NaN if unknown. May be shorter than the scan.
  std::string name;                       ///< Of a stored scan.
  Settings settings;                      ///< Of the pipeline that reconstructed it.
  /// Passes each recorded frame once, in any order. The file lists the other frames as missing.
  std::function<Status(const FrameSink&)> visit_frames;
  /// The frames have the encoding kBitshuffleLz4, and become the file's chunks. Otherwise it uses deflate.
  bool has_bitshuffle_chunks = false;
};

/// Atomically replaces the file at `path`. Returns the indices of the missing frames.
Result<std::vector<uint64_t>> write_scan_file(const std::filesystem::path& path,
                                              const ScanFileContent& content);

/// Calls write_scan_file with one frame per translation.
Status write_cxi_scan(const std::filesystem::path& path, const ScanMetadata& metadata,
                      std::span<const Translation> translations, const FrameSource& read_frame);

}  // namespace lockstep::ptycho
