// ScanMetadata::user_metadata in HDF5 files (docs/formats/result-file.md).
#pragma once

#include "ptycho/formats/files/hdf5_writer.h"
#include "ptycho/formats/files/scan_layout.h"

namespace lockstep::ptycho {

/// Returns what write_user_metadata wrote, or else the small datasets of the entry and of its sample.
std::string read_user_metadata(const Hdf5Reader& file, const ScanLayout& layout);

/// Writes the JSON text to /entry_1/metadata_json, and its values to /entry_1/metadata. The group
/// /entry_1/sample_1 must exist, and gets the sample's name.
void write_user_metadata(const std::string& user_metadata, Hdf5Writer& writer);

}  // namespace lockstep::ptycho
