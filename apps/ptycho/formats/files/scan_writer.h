// Writes a scan as a CXI file.
#pragma once

#include <filesystem>
#include <functional>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Returns a frame in any encoding, which lasts until the next call.
using FrameSource = std::function<Result<FrameView>(uint64_t frame_index)>;

/// Atomically replaces the file at `path` with one frame per translation. Each frame must have the
/// detector_shape and pixel_type of `metadata`.
Status write_cxi_scan(const std::filesystem::path& path, const ScanMetadata& metadata,
                      std::span<const Translation> translations, const FrameSource& read_frame);

}  // namespace lockstep::ptycho
