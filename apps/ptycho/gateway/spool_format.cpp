#include "ptycho/gateway/spool_format.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

namespace lockstep::ptycho {
namespace {

static_assert(sizeof(SpoolHeader) == 40 && sizeof(SpoolRecordHeader) == 40);

template <typename Header>
uint64_t compute_checksum(const Header& header, uint64_t seed) {
  return XXH3_64bits_withSeed(&header, offsetof(Header, checksum), seed);
}

}  // namespace

SpoolHeader add_checksum(SpoolHeader header) {
  header.checksum = compute_checksum(header, 0);
  return header;
}

Result<SpoolHeader> parse_spool_header(ByteSpan bytes) {
  SpoolHeader header{.magic = 0};
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kSpoolMagic || header.checksum != compute_checksum(header, 0))
    return make_error(ErrorCode::kDataLoss, "the spool header is corrupt");
  if (header.version != kSpoolVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "the spool has version {}, expected {}", header.version,
                      kSpoolVersion);
  }
  return header;
}

SpoolRecordHeader make_record_header(const SpoolRecord& record, uint64_t identity) {
  SpoolRecordHeader header{record.sequence_number, record.arrival_time,
                           static_cast<uint32_t>(record.payload.size()), static_cast<uint32_t>(record.kind),
                           XXH3_64bits(record.payload.data(), record.payload.size())};
  header.checksum = compute_checksum(header, identity);
  return header;
}

std::optional<SpoolRecord> take_spool_record(ByteSpan& bytes, uint64_t identity) {
  for (SpoolRecordHeader header; bytes.size() >= sizeof(header); bytes = bytes.subspan(1)) {
    std::memcpy(&header, bytes.data(), sizeof(header));
    if (header.payload_size_bytes > bytes.size() - sizeof(header) ||
        header.checksum != compute_checksum(header, identity))
      continue;
    const ByteSpan payload = bytes.subspan(sizeof(header), header.payload_size_bytes);
    if (XXH3_64bits(payload.data(), payload.size()) != header.payload_checksum) continue;
    bytes = bytes.subspan(sizeof(header) + payload.size());
    return SpoolRecord{header.sequence_number, static_cast<SpoolRecordKind>(header.kind), header.arrival_time,
                       payload};
  }
  return std::nullopt;
}

}  // namespace lockstep::ptycho
