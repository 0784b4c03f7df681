// A checksum of all keys and values that a leader owns (docs/formats/records.md).
#pragma once

#include <array>
#include <map>

#include "metadata/transaction.h"

namespace lockstep {

inline constexpr std::array kCoveredPrefixes = {"coordinator/", "storage/"};

/// A new leader does not read these keys. The digest covers them through kPageDigestKey.
inline constexpr char kPageKeyPrefix[] = "pages/";
/// Holds the sum of compute_entry_hash over all pages, as format_digest writes it.
inline constexpr char kPageDigestKey[] = "storage/page_digest";

uint64_t compute_entry_hash(std::string_view key, std::string_view value);
std::string format_digest(uint64_t sum);
/// Returns whether the digest includes `key` itself.
bool is_covered(std::string_view key);

/// The sum of one hash for each key, so that a transaction updates it in the time of its own size.
class MetadataDigest {
 public:
  MetadataDigest() = default;
  explicit MetadataDigest(const MetadataSnapshot& snapshot);

  void apply_put(const std::string& key, std::string_view value);
  void apply_deletion(const DeleteOperation& deletion);
  /// Returns the end of the value of kSequenceKey.
  std::string format_suffix() const;

 private:
  std::map<std::string, uint64_t> hashes_;  ///< By key.
  uint64_t sum_ = 0;
};

/// Returns kDataLoss unless `snapshot` has exactly the keys and values that the last leader has left.
Status verify_snapshot(const MetadataSnapshot& snapshot);
/// The same for a snapshot that also has the keys under kPageKeyPrefix.
Status verify_snapshot_and_pages(const MetadataSnapshot& snapshot);

/// Returns a transaction that reads the keys of a leader's snapshot that the digest does not cover.
Transaction make_exempt_key_read();
/// Fails unless `snapshot` has the entries in the `result` of make_exempt_key_read, with their revisions.
Status verify_exempt_keys(const MetadataSnapshot& snapshot, const TransactionResult& result);

}  // namespace lockstep
