// The content of one series that a detector sends.
#pragma once

#include "ptycho/formats/files/scan_writer.h"
#include "ptycho/simulation/simulator.h"

namespace lockstep::ptycho {

struct DetectorSeries {
  ScanMetadata metadata;
  std::vector<uint64_t> frame_indices;  ///< Of the messages, ascending. A frame may be omitted or repeated.
  FrameSource read_frame;
};

/// Returns the frames whose index modulo `socket_count` is `socket_index`. The result refers to `simulator`.
DetectorSeries make_simulated_series(const ScanSimulator& simulator, uint32_t socket_index = 0,
                                     uint32_t socket_count = 1);

/// Returns the translations that give the simulator's positions with a crop of its probe_size.
std::vector<Translation> make_simulated_translations(const ScanSimulator& simulator);

/// Generates the frames of `series` on all cores and keeps them compressed, so that read_frame is many times
/// faster than a detector. Returns the sum of hash_record over the stored form of each message's raw frame.
/// read_frame then returns raw frames, unless `uses_bitshuffle_lz4`.
uint64_t pregenerate_frames(const ScanSimulator& simulator, DetectorSeries& series,
                            bool uses_bitshuffle_lz4 = false);

inline uint64_t hash_record(ByteSpan record) { return std::hash<std::string_view>()(to_string_view(record)); }

}  // namespace lockstep::ptycho
