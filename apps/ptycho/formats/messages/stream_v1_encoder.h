// Writes the parts of Stream V1 messages, for the detector simulator and for replay.
#pragma once

#include "ptycho/formats/messages/detector_message.h"

namespace lockstep::ptycho {

/// Uses header_detail "basic" and an appendix, from which parse_detector_message returns the same `metadata`.
std::vector<std::string> encode_stream_v1_start(const SeriesId& series, const ScanMetadata& metadata);

/// The encoding of `frame` must be kRaw, kBitshuffleLz4 or kLz4Block.
std::vector<std::string> encode_stream_v1_image(const SeriesId& series, uint64_t frame_index,
                                                const FrameView& frame);

std::vector<std::string> encode_stream_v1_end(const SeriesId& series);

}  // namespace lockstep::ptycho
