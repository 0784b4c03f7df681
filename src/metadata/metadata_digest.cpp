#include "metadata/metadata_digest.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/checksum.h"
#include "metadata/recovery_request.h"
#include "metadata/transaction_writer.h"

namespace lockstep {
namespace {

/// An operator may delete the last two.
constexpr std::array<std::string_view, 4> kExemptKeys = {kSequenceKey, kRecoveryRequestKey,
                                                         "coordinator/rollback", "coordinator/witnesses"};

}  // namespace

uint64_t compute_entry_hash(std::string_view key, std::string_view value) {
  return compute_crc64(to_bytes(value), compute_crc64(to_bytes(key), key.size()));
}

std::string format_digest(uint64_t sum) { return fmt::format(" digest={:016x}", sum); }

bool is_covered(std::string_view key) {
  return std::ranges::any_of(kCoveredPrefixes, [&](const char* prefix) { return key.starts_with(prefix); }) &&
         std::ranges::count(kExemptKeys, key) == 0;
}

MetadataDigest::MetadataDigest(const MetadataSnapshot& snapshot) {
  for (const MetadataEntry& entry : snapshot.entries) apply_put(entry.key, entry.value);
}

void MetadataDigest::apply_put(const std::string& key, std::string_view value) {
  if (!is_covered(key)) return;
  const uint64_t hash = compute_entry_hash(key, value);
  sum_ += hash - std::exchange(hashes_[key], hash);
}

void MetadataDigest::apply_deletion(const DeleteOperation& deletion) {
  for (auto entry = hashes_.lower_bound(deletion.key);
       entry != hashes_.end() &&
       (deletion.is_prefix ? entry->first.starts_with(deletion.key) : entry->first == deletion.key);
       entry = hashes_.erase(entry)) {
    sum_ -= entry->second;
  }
}

std::string MetadataDigest::format_suffix() const { return format_digest(sum_); }

Status verify_snapshot(const MetadataSnapshot& snapshot) {
  uint64_t sum = 0;
  for (const MetadataEntry& entry : snapshot.entries) {
    if (is_covered(entry.key)) sum += compute_entry_hash(entry.key, entry.value);
  }
  const auto sequence =
      std::ranges::find(snapshot.entries, std::string_view(kSequenceKey), &MetadataEntry::key);
  if (sequence == snapshot.entries.end()) {
    if (sum == 0) return {};
    return make_error(ErrorCode::kDataLoss, "the records in etcd are corrupt: the key {} is missing",
                      kSequenceKey);
  }
  // Earlier releases wrote no digest.
  if (sequence->value.find_first_not_of("0123456789.") == std::string::npos) return {};
  if (sequence->value.ends_with(format_digest(sum))) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the records in etcd are corrupt: they have{}, but the key {} is {:?}",
                    format_digest(sum), kSequenceKey, sequence->value);
}

Status verify_snapshot_and_pages(const MetadataSnapshot& snapshot) {
  LOCKSTEP_RETURN_IF_ERROR(verify_snapshot(snapshot));
  uint64_t sum = 0;
  std::string expected_digest = format_digest(0);
  for (const MetadataEntry& entry : snapshot.entries) {
    if (entry.key.starts_with(kPageKeyPrefix)) sum += compute_entry_hash(entry.key, entry.value);
    if (entry.key == kPageDigestKey) expected_digest = entry.value;
  }
  if (format_digest(sum) == expected_digest) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the pages in etcd are corrupt: they have{}, but the key {} is {:?}", format_digest(sum),
                    kPageDigestKey, expected_digest);
}

Transaction make_exempt_key_read() { return {.reads = {kExemptKeys.begin(), kExemptKeys.end()}}; }

Status verify_exempt_keys(const MetadataSnapshot& snapshot, const TransactionResult& result) {
  LOCKSTEP_RETURN_IF_ERROR(result.error);
  for (size_t index = 0; index < kExemptKeys.size(); ++index) {
    const auto entry = std::ranges::find(snapshot.entries, kExemptKeys[index], &MetadataEntry::key);
    if (entry == snapshot.entries.end() ? !result.reads.at(index) : *entry == result.reads.at(index))
      continue;
    return make_error(ErrorCode::kDataLoss, "the key {} differs between two reads of etcd",
                      kExemptKeys[index]);
  }
  return {};
}

}  // namespace lockstep
