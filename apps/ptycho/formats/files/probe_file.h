// Initial probes (docs/input-formats.md).
#pragma once

#include <filesystem>

#include "lockstep/status.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// Reads a .npy array of (height, width) or (modes, height, width), or the probe of a result file.
Result<Probe> read_probe_file(const std::filesystem::path& path);

/// Writes `probe` as a complex64 .npy array of (modes, height, width).
Status write_probe_file(const std::filesystem::path& path, const Probe& probe);

}  // namespace lockstep::ptycho
