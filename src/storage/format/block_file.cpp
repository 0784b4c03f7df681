#include "storage/format/block_file.h"

#include <charconv>

#include "common/checksum.h"
#include "common/record_format.h"
#include "storage/format/content_hasher.h"

namespace lockstep::storage {
namespace {

constexpr uint64_t kMagicNumber = 0x4b4c42504554534c;        // "LSTEPBLK"
constexpr uint64_t kPooledMagicNumber = 0x4c4f50504554534c;  // "LSTEPPOL"
constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kSipHashFormatVersion = 2;
constexpr uint32_t kPooledFormatVersion = 3;
constexpr size_t kIdDigitCount = 16;
constexpr size_t kScanBufferSizeBytes = size_t{64} << 10;

struct EncodedHeader {
  uint64_t magic_number = kMagicNumber;
  uint32_t format_version = kFormatVersion;
  uint32_t header_crc32c = 0;
  BlockKey key;
  uint64_t sequence_number_or_crc64 = 0;
  uint64_t written_size_bytes = 0;
  uint64_t synced_size_bytes = 0;
  uint32_t written_crc32c = 0;
  uint32_t synced_crc32c = 0;
};
static_assert(sizeof(EncodedHeader) == kBlockHeaderSizeBytes);

uint32_t compute_header_crc32c(EncodedHeader header) {
  header.header_crc32c = 0;
  return compute_crc32c(encode_value(header));
}

Result<EncodedHeader> read_encoded_header(DiskFile& file) {
  EncodedHeader encoded;
  LOCKSTEP_RETURN_IF_ERROR(file.read_range(0, std::as_writable_bytes(std::span(&encoded, 1))));
  if ((encoded.magic_number != kMagicNumber && encoded.magic_number != kPooledMagicNumber) ||
      encoded.header_crc32c != compute_header_crc32c(encoded)) {
    return make_error(ErrorCode::kDataLoss, "the block header is corrupt");
  }
  const uint32_t latest_version =
      encoded.magic_number == kPooledMagicNumber ? kPooledFormatVersion : kFormatVersion;
  if (encoded.format_version < kFormatVersion || encoded.format_version > latest_version) {
    return make_error(ErrorCode::kFailedPrecondition, "block {} has format version {}, expected {}",
                      format_block_key(encoded.key), encoded.format_version, latest_version);
  }
  return encoded;
}

template <typename Consumer>
Status read_pieces(DiskFile& file, uint64_t size_bytes, Consumer consume_piece) {
  std::vector<std::byte> buffer(std::min(size_bytes, kScanBufferSizeBytes));
  for (uint64_t offset = 0; offset < size_bytes; offset += buffer.size()) {
    const MutableByteSpan bytes = std::span(buffer).first(std::min(buffer.size(), size_bytes - offset));
    LOCKSTEP_RETURN_IF_ERROR(file.read_range(kBlockHeaderSizeBytes + offset, bytes));
    consume_piece(bytes);
  }
  return {};
}

/// Follows the record boundaries through the consecutive pieces of a block.
class RecordScanner {
 public:
  void consume_bytes(ByteSpan bytes, BlockScan& scan) {
    while (!bytes.empty()) {
      const bool is_in_header = header_.size() < kRecordHeaderSizeBytes;
      const ByteSpan piece = bytes.first(std::min<size_t>(
          bytes.size(), is_in_header ? kRecordHeaderSizeBytes - header_.size() : remaining_bytes_));
      bytes = bytes.subspan(piece.size());
      offset_ += piece.size();
      scan.crc32c = compute_crc32c(piece, scan.crc32c);
      if (!is_in_header) {
        remaining_bytes_ -= piece.size();
      } else if (header_.append(to_string_view(piece)).size() == kRecordHeaderSizeBytes) {
        std::memcpy(&remaining_bytes_, header_.data(), kRecordHeaderSizeBytes);
      }
      if (header_.size() == kRecordHeaderSizeBytes && remaining_bytes_ == 0) {
        header_.clear();
        scan.whole_records = {offset_, scan.crc32c};
        ++scan.record_count;
      }
    }
  }

 private:
  uint64_t offset_ = 0;
  std::string header_;            ///< The bytes of the current record's length that have been seen.
  uint32_t remaining_bytes_ = 0;  ///< Of the current record's content.
};

}  // namespace

std::string get_block_file_name(BlockKey key) { return format_block_key(key) + ".block"; }

std::optional<BlockKey> parse_block_file_name(std::string_view name) {
  if (name.size() <= 2 * kIdDigitCount) return std::nullopt;
  BlockKey key;
  const char* unique_digits = name.data() + kIdDigitCount + 1;
  std::from_chars(name.data(), name.data() + kIdDigitCount, key.writer_id, 16);
  std::from_chars(unique_digits, unique_digits + kIdDigitCount, key.unique_id, 16);
  return name == get_block_file_name(key) ? std::optional(key) : std::nullopt;
}

Status write_block_header(DiskFile& file, BlockKey key, const BlockHeader& header) {
  const uint32_t hashed_version = header.has_siphash ? kSipHashFormatVersion : kPooledFormatVersion;
  EncodedHeader encoded{
      .magic_number = header.content_hash || header.crc64 ? kPooledMagicNumber : kMagicNumber,
      .format_version = header.content_hash ? hashed_version : kFormatVersion,
      .key = key,
      .sequence_number_or_crc64 =
          header.content_hash.value_or(header.crc64.value_or(header.first_sequence_number)),
      .written_size_bytes = header.written.size_bytes,
      .synced_size_bytes = header.synced.size_bytes,
      .written_crc32c = header.written.crc32c,
      .synced_crc32c = header.synced.crc32c};
  encoded.header_crc32c = compute_header_crc32c(encoded);
  return file.write_range(0, encode_value(encoded));
}

Result<BlockHeader> read_block_header(DiskFile& file, BlockKey key) {
  LOCKSTEP_ASSIGN_OR_RETURN(const EncodedHeader encoded, read_encoded_header(file));
  if (encoded.key != key) {
    return make_error(ErrorCode::kDataLoss, "the header of block {} names block {}", format_block_key(key),
                      format_block_key(encoded.key));
  }
  BlockHeader header{.written = {encoded.written_size_bytes, encoded.written_crc32c},
                     .synced = {encoded.synced_size_bytes, encoded.synced_crc32c}};
  if (encoded.format_version >= kSipHashFormatVersion) {
    header.has_siphash = encoded.format_version == kSipHashFormatVersion;
    header.content_hash = encoded.sequence_number_or_crc64;
  } else if (encoded.magic_number == kPooledMagicNumber) {
    header.crc64 = encoded.sequence_number_or_crc64;
  } else {
    header.first_sequence_number = encoded.sequence_number_or_crc64;
  }
  return header;
}

Result<BlockKey> read_block_key(DiskFile& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(const EncodedHeader encoded, read_encoded_header(file));
  return encoded.key;
}

Result<BlockScan> scan_block(DiskFile& file, uint64_t size_bytes, bool counts_records) {
  BlockScan scan{.size_bytes = size_bytes};
  RecordScanner records;
  LOCKSTEP_RETURN_IF_ERROR(read_pieces(file, size_bytes, [&](ByteSpan bytes) {
    if (counts_records) {
      records.consume_bytes(bytes, scan);
    } else {
      scan.crc32c = compute_crc32c(bytes, scan.crc32c);
    }
  }));
  return scan;
}

Result<BlockScan> scan_intact_prefix(DiskFile& file, const BlockHeader& header, bool counts_records) {
  for (const BlockPrefix prefix : {header.written, header.synced}) {
    const Result<BlockScan> scan = scan_block(file, prefix.size_bytes, counts_records);
    if (scan.ok() && scan->crc32c == prefix.crc32c) return *scan;
    if (!scan.ok() && scan.status().code() != ErrorCode::kDataLoss) return scan.status();
  }
  return make_error(ErrorCode::kDataLoss, "the replica fails its checksum");
}

Status verify_pooled_block(DiskFile& file, BlockKey key) {
  LOCKSTEP_ASSIGN_OR_RETURN(const BlockHeader header, read_block_header(file, key));
  uint64_t crc64 = 0;
  ContentHasher hasher(
      key, header.has_siphash ? ContentHasher::Algorithm::kSipHash : ContentHasher::Algorithm::kGmac);
  LOCKSTEP_RETURN_IF_ERROR(read_pieces(file, header.written.size_bytes, [&](ByteSpan bytes) {
    if (header.crc64) crc64 = compute_crc64(bytes, crc64);
    if (header.content_hash) hasher.add_bytes(bytes);
  }));
  if (header.content_hash == hasher.compute_hash() || header.crc64 == crc64) return {};
  return make_error(ErrorCode::kDataLoss, "block {} does not match its hash", format_block_key(key));
}

}  // namespace lockstep::storage
