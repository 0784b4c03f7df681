// Finds the datasets that hold the recorded frames of a scan file.
#pragma once

#include "ptycho/formats/files/scan_layout.h"

namespace lockstep::ptycho {

struct FrameSources {
  std::vector<VirtualSource> sources;  ///< In frame order. An empty file_path means the scan file.
  bool is_truncated = false;           ///< The scan file refers to further frames after those of `sources`.
  /// The size that the writer planned for the first axis, or 0 if the frames' datasets do not give it.
  uint64_t planned_length = 0;
};

/// Omits absent data files at the end, as an aborted scan leaves them. Other absent files are an error.
Result<FrameSources> list_frame_sources(const Hdf5Reader& file, const ScanLayout& layout);

}  // namespace lockstep::ptycho
