// Writes the arrays of a result file that have the object's shape (journal/decisions/result-files.md).
#pragma once

#include "ptycho/formats/files/hdf5_writer.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// Writes `data`, `amplitude`, `phase`, `obj_illumination` and `mask`. Several threads compute and write
/// bands of rows, so no array but the object is ever in memory.
void write_object_arrays(const std::string& group_path, const SolverResult& result, Hdf5Writer& writer);

}  // namespace lockstep::ptycho
