// Reads a scan file back from its storage.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "ptycho/formats/files/scan_writer.h"

namespace lockstep::ptycho {

/// The hashes of a file's chunks, by frame index.
using ChunkHashes = std::map<uint64_t, uint64_t>;

uint64_t hash_chunk(ByteSpan bytes);

/// Returns kDataLoss unless the synced file opens as a scan with exactly these chunks and with
/// `translations`. It first drops the file from the page cache, and calls `record_progress` for each frame.
Status check_scan_file(const std::filesystem::path& path, const ChunkHashes& chunk_hashes,
                       std::span<const Translation> translations,
                       const std::function<void()>& record_progress);

}  // namespace lockstep::ptycho
