#include "storage/format/section_table.h"

#include <cstring>
#include <numeric>

#include "common/checksum.h"
#include "storage/format/block_key.h"
#include "storage/format/fingerprint.h"

namespace lockstep::storage {
namespace {

constexpr size_t kEntrySizeBytes = sizeof(SectionTableEntry);
/// Up to this ratio of keys to sections, each key has its own bucket.
constexpr uint64_t kMaximumDirectKeyRatio = 4;

bool is_prime(uint64_t number) {
  for (uint64_t divisor = 2; divisor * divisor <= number; ++divisor) {
    if (number % divisor == 0) return false;
  }
  return true;
}

uint32_t select_bucket_count(uint64_t section_count, uint64_t maximum_key) {
  if (maximum_key < kMaximumDirectKeyRatio * section_count) return maximum_key + 1;
  // Keys with a common stride would otherwise share few buckets.
  uint64_t count = section_count;
  while (!is_prime(count)) ++count;
  return count;
}

/// A bucket at the wrong offset, or one of zeros, fails this checksum.
uint32_t compute_bucket_crc32c(uint32_t bucket_index, ByteSpan entries) {
  return compute_crc32c(entries, bucket_index);
}

}  // namespace

std::string make_section_table(proto::Part& part) {
  if (part.section_keys_size() <= kMaximumListedSectionCount) return {};
  const auto& sizes = part.section_sizes_bytes();
  const uint64_t maximum_key = std::ranges::max(part.section_keys());
  if (std::max({maximum_key, std::reduce(sizes.begin(), sizes.end()),
                std::ranges::max(part.section_record_counts())}) >= SectionTableEntry::kUnusedKey)
    return {};

  proto::SectionTable& table = *part.mutable_section_table();
  table.set_maximum_key(maximum_key);
  table.set_bucket_count(select_bucket_count(part.section_keys_size(), maximum_key));
  std::vector<uint32_t> entry_counts(table.bucket_count());
  for (const uint64_t key : part.section_keys()) ++entry_counts[get_bucket_index(table, key)];
  const size_t capacity = std::ranges::max(entry_counts);
  table.set_bucket_capacity(capacity);

  std::vector<SectionTableEntry> entries(table.bucket_count() * capacity);
  std::ranges::fill(entry_counts, 0);
  uint32_t offset = 0;
  for (int index = 0; index < part.section_keys_size(); offset += sizes[index++]) {
    const uint32_t bucket_index = get_bucket_index(table, part.section_keys(index));
    entries[bucket_index * capacity + entry_counts[bucket_index]++] = {
        static_cast<uint32_t>(part.section_keys(index)), offset, static_cast<uint32_t>(sizes[index]),
        static_cast<uint32_t>(part.section_record_counts(index)), part.section_crc32cs(index)};
  }
  std::string bytes;
  bytes.reserve(table.bucket_count() * get_bucket_size_bytes(table));
  for (uint32_t bucket_index = 0; bucket_index < table.bucket_count(); ++bucket_index) {
    const ByteSpan bucket = std::as_bytes(std::span(entries).subspan(bucket_index * capacity, capacity));
    const uint32_t crc32c = compute_bucket_crc32c(bucket_index, bucket);
    bytes += to_string_view(bucket);
    bytes += to_string_view(std::as_bytes(std::span(&crc32c, 1)));
  }
  return bytes;
}

void remove_indexed_sections(std::span<proto::Part> parts) {
  if (std::ranges::none_of(parts, &proto::Part::has_section_table)) return;
  Fingerprint fingerprint = 0;
  for (proto::Part& part : parts) {
    std::unique_ptr<proto::SectionTable> table(part.release_section_table());
    fingerprint = extend_fingerprint(fingerprint, part);
    if (!table) continue;
    table->set_fingerprint(fingerprint);
    proto::Part indexed_part;
    *indexed_part.mutable_block() = part.block();
    indexed_part.set_allocated_section_table(table.release());
    part = std::move(indexed_part);
  }
}

Status validate_section_table(const proto::Part& part) {
  const proto::SectionTable& table = part.section_table();
  if (table.bucket_count() > 0 && part.section_keys().empty() &&
      get_bucket_size_bytes(table) <= part.block().size_bytes() / table.bucket_count())
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the manifest has an inconsistent section table for block {}",
                    format_block_key(to_block_key(part.block().id())));
}

uint64_t get_bucket_size_bytes(const proto::SectionTable& table) {
  return table.bucket_capacity() * kEntrySizeBytes + sizeof(uint32_t);
}

uint64_t get_bucket_offset(const proto::Part& part, uint32_t bucket_index) {
  const proto::SectionTable& table = part.section_table();
  return part.block().size_bytes() - (table.bucket_count() - bucket_index) * get_bucket_size_bytes(table);
}

Status parse_bucket(uint32_t bucket_index, ByteSpan bucket, std::vector<SectionTableEntry>& entries) {
  uint32_t crc32c = 0;
  std::memcpy(&crc32c, bucket.last(sizeof(crc32c)).data(), sizeof(crc32c));
  bucket = bucket.first(bucket.size() - sizeof(crc32c));
  if (crc32c != compute_bucket_crc32c(bucket_index, bucket))
    return make_error(ErrorCode::kDataLoss, "bucket {} of its section table fails its checksum",
                      bucket_index);
  for (; !bucket.empty(); bucket = bucket.subspan(kEntrySizeBytes)) {
    SectionTableEntry entry;
    std::memcpy(&entry, bucket.data(), kEntrySizeBytes);
    if (entry.key != SectionTableEntry::kUnusedKey) entries.push_back(entry);
  }
  return {};
}

}  // namespace lockstep::storage
