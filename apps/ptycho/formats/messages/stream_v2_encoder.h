// Writes Stream V2 messages, for the detector simulator and for replay.
#pragma once

#include "ptycho/formats/messages/detector_message.h"

namespace lockstep::ptycho {

/// parse_detector_message returns the same `metadata`, bit for bit.
std::string encode_stream_v2_start(const SeriesId& series, const ScanMetadata& metadata);

/// An image message is this header followed by `frame.bytes`, of which only the size is read here.
/// The encoding of `frame` must be kRaw, kBitshuffleLz4 or kLz4Blocks.
std::string encode_stream_v2_image_header(const SeriesId& series, uint64_t frame_index,
                                          const FrameView& frame);

std::string encode_stream_v2_end(const SeriesId& series);

}  // namespace lockstep::ptycho
