// The file of one replica: a header and the block's bytes (docs/formats/storage.md).
#pragma once

#include "storage/format/block_key.h"
#include "storage/format/disk.h"

namespace lockstep::storage {

inline constexpr uint64_t kBlockHeaderSizeBytes = 64;

/// The first bytes of a block.
struct BlockPrefix {
  uint64_t size_bytes = 0;
  uint32_t crc32c = 0;

  friend bool operator==(const BlockPrefix&, const BlockPrefix&) = default;
};

/// The header is synced together with the data, so after a power loss it can name bytes that are missing.
/// `synced` is then still intact.
struct BlockHeader {
  BlockPrefix written;
  BlockPrefix synced;                  ///< It was durable before this header was written.
  uint64_t first_sequence_number = 0;  ///< Of a stream segment.
  /// Of `written`, in a pooled file only. A CRC cannot tell its content from that of the file's previous
  /// block if both include their own CRC.
  std::optional<uint64_t> content_hash;
  std::optional<uint64_t> crc64;  ///< Replaces `content_hash` in a pooled file of format version 1.
  bool has_siphash = false;       ///< `content_hash` is that of format version 2.
};

/// The outcome of reading a block from its start.
struct BlockScan {
  uint64_t size_bytes = 0;
  uint32_t crc32c = 0;
  BlockPrefix whole_records;  ///< This and `record_count` are computed only on request.
  uint64_t record_count = 0;
};

std::string get_block_file_name(BlockKey key);
/// Returns nothing for the name of any other file.
std::optional<BlockKey> parse_block_file_name(std::string_view name);

Status write_block_header(DiskFile& file, BlockKey key, const BlockHeader& header);
/// Returns kFailedPrecondition for an intact header of another format version, and kDataLoss for a corrupt
/// one.
Result<BlockHeader> read_block_header(DiskFile& file, BlockKey key);
/// Returns the block that the header names, or the errors of read_block_header.
Result<BlockKey> read_block_key(DiskFile& file);

/// Reads the first `size_bytes` of the block, with bounded memory.
Result<BlockScan> scan_block(DiskFile& file, uint64_t size_bytes, bool counts_records);
/// Scans the header's written prefix if that is intact, and otherwise its synced prefix. Returns kDataLoss if
/// both are corrupt, and the error of a read that has failed.
Result<BlockScan> scan_intact_prefix(DiskFile& file, const BlockHeader& header, bool counts_records);
/// Returns kDataLoss unless the content of the pooled `file` of `key` matches the hash in its header.
Status verify_pooled_block(DiskFile& file, BlockKey key);

}  // namespace lockstep::storage
