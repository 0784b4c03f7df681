// Finds the groups of a NeXus file, including an EIGER master file, by their classes (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/scan_layout.h"

namespace lockstep::ptycho {

Result<ScanLayout> make_entry_layout(const Hdf5Reader& file, const std::string& entry);

}  // namespace lockstep::ptycho
