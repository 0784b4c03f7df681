#include "ptycho/formats/sparse/sparse_block.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace lockstep::ptycho {
namespace {

template <typename Word>
size_t count_groups(size_t size_bytes) {
  return (size_bytes / sizeof(Word) + kCompactionGroupSize - 1) / kCompactionGroupSize;
}

template <typename Word>
bool has_whole_groups(size_t size_bytes) {
  return size_bytes % (kCompactionGroupSize * sizeof(Word)) == 0;
}

template <typename Word>
void add_to_words(Word addend, MutableByteSpan words) {
  for (Word& word : std::span(reinterpret_cast<Word*>(words.data()), words.size() / sizeof(Word)))
    word += addend;
}

/// Uninitialized storage for the intermediate sequences of one block.
class ScratchMemory {
 public:
  /// The result has room for the rest of its last group.
  MutableByteSpan allocate_bytes(size_t size_bytes) {
    constexpr size_t kAlignment = kCompactionGroupSize * sizeof(uint32_t);
    const size_t offset = used_size_bytes_;
    used_size_bytes_ += (size_bytes + kAlignment - 1) / kAlignment * kAlignment;
    LOCKSTEP_CHECK(used_size_bytes_ <= bytes_.size());
    return {bytes_.data() + offset, size_bytes};
  }

 private:
  alignas(64) std::array<std::byte, 5 * kSparseBlockSizeBytes> bytes_;
  size_t used_size_bytes_ = 0;
};

class BlockEncoder {
 public:
  explicit BlockEncoder(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  template <typename Word>
  void append_block(ByteSpan pixels, std::string& output) {
    if (!has_whole_groups<Word>(pixels.size())) {
      const MutableByteSpan copy = scratch_.allocate_bytes(pixels.size());
      std::copy_n(pixels.data(), pixels.size(), copy.data());
      pixels = pad_last_group<Word>(copy, 0);
    }
    const Compacted nonzero = compact_groups<Word>(pixels, 0);
    const Compacted bitmap = compact_sequence<uint8_t>(nonzero.bitmap, 0);
    const Compacted summary = compact_sequence<uint8_t>(bitmap.bitmap, 0);
    const Compacted above_one = compact_sequence<Word>(nonzero.values, 1);
    // A masked pixel wraps around to 0, whose bytes are not stored.
    add_to_words<Word>(1, above_one.values);
    const Compacted value_bytes = compact_sequence<uint8_t>(above_one.values, 0);
    for (const ByteSpan section : {summary.bitmap, summary.values, bitmap.values, above_one.bitmap,
                                   value_bytes.bitmap, value_bytes.values}) {
      output.append(to_string_view(section));
    }
  }

 private:
  struct Compacted {
    MutableByteSpan bitmap;
    MutableByteSpan values;
  };

  template <typename Word>
  static ByteSpan pad_last_group(MutableByteSpan words, Word value) {
    size_t size = words.size();
    for (; !has_whole_groups<Word>(size); size += sizeof(Word))
      std::memcpy(words.data() + size, &value, sizeof(Word));
    return {words.data(), size};
  }

  template <typename Word>
  Compacted compact_groups(ByteSpan words, Word common_value) {
    const Compaction<Word> compaction{instruction_set_, count_groups<Word>(words.size()), common_value};
    const MutableByteSpan bitmap = scratch_.allocate_bytes(compaction.group_count * sizeof(uint64_t));
    const MutableByteSpan values = scratch_.allocate_bytes(words.size());
    return {bitmap, values.first(compaction.compact_words(words.data(), bitmap.data(), values.data()))};
  }

  template <typename Word>
  Compacted compact_sequence(MutableByteSpan words, Word common_value) {
    return compact_groups(pad_last_group(words, common_value), common_value);
  }

  InstructionSet instruction_set_;
  ScratchMemory scratch_;
};

[[gnu::target("popcnt")]] size_t count_set_bits(ByteSpan bitmap) {
  size_t count = 0;
  for (size_t offset = 0; offset < bitmap.size(); offset += sizeof(uint64_t)) {
    uint64_t mask = 0;
    std::memcpy(&mask, &bitmap[offset], sizeof(mask));
    count += __builtin_popcountll(mask);
  }
  return count;
}

/// After a read beyond the end of the block, every sequence is empty.
class BlockDecoder {
 public:
  BlockDecoder(InstructionSet instruction_set, ByteSpan block)
      : instruction_set_(instruction_set), input_(block) {}

  template <typename Word>
  bool decode_block(MutableByteSpan pixels) {
    const size_t nonzero_bitmap_size = count_groups<Word>(pixels.size()) * sizeof(uint64_t);
    const ByteSpan summary =
        read_compacted_bytes(count_groups<uint8_t>(nonzero_bitmap_size) * sizeof(uint64_t));
    const ByteSpan nonzero_bitmap = expand_sequence<uint8_t>(summary, input_, 0, nonzero_bitmap_size);
    const size_t nonzero_count = count_set_bits(nonzero_bitmap);
    const ByteSpan above_one_bitmap = read_bitmap(nonzero_count);
    const MutableByteSpan values = read_compacted_bytes(count_set_bits(above_one_bitmap) * sizeof(Word));
    add_to_words<Word>(-1, values);
    ByteSpan above_one = values;
    ByteSpan nonzero = expand_sequence<Word>(above_one_bitmap, above_one, 1, nonzero_count * sizeof(Word));
    if (has_whole_groups<Word>(pixels.size())) {
      expand_groups<Word>(nonzero_bitmap, nonzero, 0, pixels);
    } else {
      std::ranges::copy(expand_sequence<Word>(nonzero_bitmap, nonzero, 0, pixels.size()), pixels.begin());
    }
    return is_valid_ && input_.empty();
  }

 private:
  ByteSpan read_bitmap(size_t bit_count) {
    const size_t size_bytes = count_groups<uint8_t>(bit_count) * sizeof(uint64_t);
    is_valid_ &= size_bytes <= input_.size();
    return is_valid_ ? std::exchange(input_, input_.subspan(size_bytes)).first(size_bytes) : ByteSpan();
  }

  MutableByteSpan read_compacted_bytes(size_t size_bytes) {
    const ByteSpan bitmap = read_bitmap(size_bytes);
    return expand_sequence<uint8_t>(bitmap, input_, 0, size_bytes);
  }

  template <typename Word>
  void expand_groups(ByteSpan bitmap, ByteSpan& values, Word common_value, MutableByteSpan words) {
    const Compaction<Word> compaction{instruction_set_, count_groups<Word>(words.size()), common_value};
    is_valid_ = is_valid_ && compaction.expand_words(bitmap.data(), values, words.data());
  }

  template <typename Word>
  MutableByteSpan expand_sequence(ByteSpan bitmap, ByteSpan& values, Word common_value, size_t size_bytes) {
    const MutableByteSpan words = scratch_.allocate_bytes(size_bytes);
    expand_groups(bitmap, values, common_value, words);
    return is_valid_ ? words : MutableByteSpan();
  }

  InstructionSet instruction_set_;
  ByteSpan input_;
  bool is_valid_ = true;
  ScratchMemory scratch_;
};

}  // namespace

void append_sparse_block(PixelType type, ByteSpan pixels, std::string& output,
                         InstructionSet instruction_set) {
  LOCKSTEP_CHECK(pixels.size() <= kSparseBlockSizeBytes);
  BlockEncoder encoder(instruction_set);
  visit_pixel_word(type, [&]<typename Word>(Word) { encoder.append_block<Word>(pixels, output); });
}

bool decode_sparse_block(PixelType type, ByteSpan block, MutableByteSpan pixels,
                         InstructionSet instruction_set) {
  if (pixels.size() > kSparseBlockSizeBytes) return false;
  BlockDecoder decoder(instruction_set, block);
  return visit_pixel_word(type, [&]<typename Word>(Word) { return decoder.decode_block<Word>(pixels); });
}

}  // namespace lockstep::ptycho
