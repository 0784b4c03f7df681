// Replaces a sequence in which one value is common with a bitmap and the other values.
#pragma once

#include "lockstep/types.h"

namespace lockstep::ptycho {

/// Sequences are processed in groups of this many words, with one 64-bit mask each.
inline constexpr size_t kCompactionGroupSize = 64;

enum class InstructionSet { kSsse3, kAvx512Vbmi2 };

InstructionSet detect_instruction_set();

/// `Word` is uint8_t, uint16_t or uint32_t. No pointer needs any alignment, and every instruction set gives
/// the same bytes.
template <typename Word>
struct Compaction {
  /// Sets a bit in `bitmap` for each of `words` that differs from `common_value`, and copies those words to
  /// `values`, which has room for all. Returns the size of the copied words in bytes.
  size_t compact_words(const std::byte* words, std::byte* bitmap, std::byte* values) const;

  /// Reverses compact_words and removes the used prefix from `values`. Returns false if `values` is too
  /// short.
  bool expand_words(const std::byte* bitmap, ByteSpan& values, std::byte* words) const;

  InstructionSet instruction_set;
  size_t group_count;
  Word common_value;
};

}  // namespace lockstep::ptycho
