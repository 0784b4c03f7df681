// The bit transposition of bitshuffle-LZ4 (docs/formats/compressed-frames.md).
#pragma once

#include "ptycho/formats/frame.h"

namespace lockstep::ptycho {

/// Writes one bit plane after the other to `planes`. The count of `pixels` is a multiple of 8.
void shuffle_bits(PixelType type, ByteSpan pixels, std::byte* planes);

/// Reverses shuffle_bits.
void unshuffle_bits(PixelType type, ByteSpan planes, std::byte* pixels);

}  // namespace lockstep::ptycho
