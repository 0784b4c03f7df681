// Reads the metadata of a scan file (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// Returns the metres per unit of `dataset`: 1 without a units attribute.
Result<double> read_length_unit(const Hdf5Dataset& dataset);

/// Sets the geometry, mask and dark frame of `metadata`, whose detector_shape is already set.
/// An unreadable value stays unset if `options` replace it.
Status read_scan_metadata(const Hdf5Reader& file, const ScanLayout& layout, const GeometryOptions& options,
                          ScanMetadata& metadata);

}  // namespace lockstep::ptycho
