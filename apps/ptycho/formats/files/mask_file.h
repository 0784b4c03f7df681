// Detector masks (docs/input-formats.md).
#pragma once

#include <filesystem>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Adds the nonzero pixels of a .npy or HDF5 mask to `metadata.masked_pixels`.
/// Returns kInvalidArgument unless the mask has the shape `metadata.detector_shape`.
Status apply_mask_file(const std::filesystem::path& path, ScanMetadata& metadata);

}  // namespace lockstep::ptycho
