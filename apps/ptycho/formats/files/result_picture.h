// A picture of a reconstruction.
#pragma once

#include <filesystem>

#include "ptycho/formats/scan_geometry.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// Fails if write_result_picture cannot write `path`, or if that holds anything but one of its pictures.
Status check_picture_path(const std::filesystem::path& path);

/// Atomically replaces the file at `path` with a greyscale PNG of the object's amplitude and phase in the
/// scanned area, each with a grey scale and a scale bar.
Status write_result_picture(const std::filesystem::path& path, const SolverResult& result,
                            const ScanGeometry& geometry);

}  // namespace lockstep::ptycho
