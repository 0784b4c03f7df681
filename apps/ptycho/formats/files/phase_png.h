// A picture of a reconstruction.
#pragma once

#include <filesystem>

#include "ptycho/solver/records/result.h"

namespace lockstep::ptycho {

/// Fails if write_phase_png cannot write `path`, or if that holds anything but one of its pictures.
Status check_picture_path(const std::filesystem::path& path);

/// Atomically replaces the file at `path` with a greyscale PNG of the object's phase in the scanned area.
Status write_phase_png(const std::filesystem::path& path, const SolverResult& result);

}  // namespace lockstep::ptycho
