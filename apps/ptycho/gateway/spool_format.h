// The bytes of a spool's files (docs/formats/spool.md).
#pragma once

#include "ptycho/gateway/spool.h"

namespace lockstep::ptycho {

inline constexpr uint32_t kSpoolMagic = 0x5053'4B4C;  // "LKSP"
inline constexpr uint32_t kSpoolVersion = 1;
/// An opening of a spool skips at least this many sequence numbers, which no file can hold.
inline constexpr uint64_t kMinimumSequenceGap = uint64_t{1} << 28;

/// The content of the state file, and the first bytes of each record file.
struct SpoolHeader {
  uint32_t magic = kSpoolMagic;
  uint32_t version = kSpoolVersion;
  uint64_t identity = 0;
  uint64_t range_start = 0;  ///< The first sequence number of the latest opening.
  uint64_t released_sequence_number = 0;
  uint64_t checksum = 0;
};

struct SpoolRecordHeader {
  uint64_t sequence_number = 0;
  double arrival_time = 0;
  uint32_t payload_size_bytes = 0;
  uint32_t kind = 0;
  uint64_t payload_checksum = 0;
  uint64_t checksum = 0;
};

/// Returns `header` with its checksum.
SpoolHeader add_checksum(SpoolHeader header);
/// Returns kDataLoss for a torn or corrupt header, and kFailedPrecondition for another version.
Result<SpoolHeader> parse_spool_header(ByteSpan bytes);

SpoolRecordHeader make_record_header(const SpoolRecord& record, uint64_t identity);
/// Returns the first intact record of `bytes`, and removes it and everything before it from `bytes`.
std::optional<SpoolRecord> take_spool_record(ByteSpan& bytes, uint64_t identity);

}  // namespace lockstep::ptycho
