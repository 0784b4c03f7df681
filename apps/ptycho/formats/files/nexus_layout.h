// Finds the groups of a NeXus file, including an EIGER master file, by their classes (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/scan_layout.h"

namespace lockstep::ptycho {

/// A group without a class is found by its usual name. Returns kInvalidArgument if several entries or
/// detectors could hold the scan.
Result<ScanLayout> detect_nexus_layout(const Hdf5Reader& file);

}  // namespace lockstep::ptycho
