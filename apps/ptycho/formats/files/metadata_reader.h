// Reads the metadata of a scan file (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// Returns the metres per unit of `dataset`: 1 without a units attribute.
Result<double> read_length_unit(const Hdf5Dataset& dataset);

/// Returns the first value of the first of `paths` that exists, which may be text. NaN counts as absent.
Result<std::optional<double>> read_number(const Hdf5Reader& file, const ScanLayout::Paths& paths);

/// Returns `value`. After an error, adds it to `warnings` and returns an empty value.
template <typename Value>
Value ignore_optional_error(Result<Value> value, std::vector<std::string>& warnings) {
  if (value.ok()) return std::move(*value);
  warnings.push_back(fmt::format("optional metadata is ignored: {}", value.status().message()));
  return {};
}

/// Sets the geometry, mask, dark frame and user_metadata of `metadata`, whose detector_shape is already set.
/// An unreadable value stays unset if `options` replace it, or with a warning if the frames can.
Status read_scan_metadata(const Hdf5Reader& file, const ScanLayout& layout, const GeometryOptions& options,
                          ScanMetadata& metadata, std::vector<std::string>& warnings);

}  // namespace lockstep::ptycho
