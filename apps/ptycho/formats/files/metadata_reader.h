// Reads the metadata of a scan file (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Sets the geometry, mask and dark frame of `metadata`, whose detector_shape is already set.
Status read_scan_metadata(const Hdf5Reader& file, const ScanLayout& layout, ScanMetadata& metadata);

}  // namespace lockstep::ptycho
