// The hash table of sections at the end of a shuffle's block (docs/formats/storage.md). It keeps the size of
// a manifest independent of the number of partitions.
#pragma once

#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"
#include "proto/common.pb.h"

namespace lockstep::storage {

/// Up to this count, the sections cost the leader less than a table costs each reader.
inline constexpr int kMaximumListedSectionCount = 32;

struct SectionTableEntry {
  static constexpr uint32_t kUnusedKey = UINT32_MAX;

  uint32_t key = kUnusedKey;
  uint32_t block_offset = 0;
  uint32_t size_bytes = 0;
  uint32_t record_count = 0;
  uint32_t crc32c = 0;
};

/// Returns the table to append to the block of `part`, and sets its `section_table`. Returns an empty string
/// if the part has few sections, or a value that exceeds the 32 bits of an entry.
std::string make_section_table(proto::Part& part);

/// Call with all parts of one task, once their blocks are stored. Replaces the sections of those that have
/// a table by their fingerprint.
void remove_indexed_sections(std::span<proto::Part> parts);

/// Checks that the table fits into the block. The following functions require it.
Status validate_section_table(const proto::Part& part);

uint64_t get_bucket_size_bytes(const proto::SectionTable& table);
/// Returns the offset in the block.
uint64_t get_bucket_offset(const proto::Part& part, uint32_t bucket_index);

inline uint32_t get_bucket_index(const proto::SectionTable& table, uint64_t key) {
  return key % table.bucket_count();
}

/// Appends the entries of `bucket`, in the order of the block. Returns kDataLoss if it fails its checksum.
Status parse_bucket(uint32_t bucket_index, ByteSpan bucket, std::vector<SectionTableEntry>& entries);

}  // namespace lockstep::storage
