// One block of the sparse frame encoding (docs/formats/compressed-frames.md).
#pragma once

#include "ptycho/formats/frame.h"
#include "ptycho/formats/sparse/compaction.h"

namespace lockstep::ptycho {

inline constexpr size_t kSparseBlockSizeBytes = 32768;

/// Appends the encoding of at most kSparseBlockSizeBytes of `pixels` to `output`.
void append_sparse_block(PixelType type, ByteSpan pixels, std::string& output,
                         InstructionSet instruction_set = detect_instruction_set());

/// Reverses append_sparse_block. Returns false if `block` is corrupt.
bool decode_sparse_block(PixelType type, ByteSpan block, MutableByteSpan pixels,
                         InstructionSet instruction_set = detect_instruction_set());

}  // namespace lockstep::ptycho
