#include "ptycho/formats/files/scan_file_check.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ptycho/formats/files/hdf5_handle.h"
#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/files/scan_reader.h"
#include "utilities/file_descriptor.h"

namespace lockstep::ptycho {
namespace {

Status check_chunks(const std::filesystem::path& path, const ChunkHashes& chunk_hashes,
                    const std::function<void()>& record_progress) {
  const Hdf5Handle file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const std::string dataset_path = make_cxi_layout(/*has_beam_group=*/false).frames.front();
  const Hdf5Handle dataset(H5Dopen2(file.get(), dataset_path.c_str(), H5P_DEFAULT));
  std::vector<std::byte> chunk;
  for (const auto& [frame_index, expected_hash] : chunk_hashes) {
    const hsize_t start[] = {frame_index, 0, 0};
    hsize_t size_bytes = 0;
    uint32_t skipped_filters = 0;
    if (H5Dget_chunk_storage_size(dataset.get(), start, &size_bytes) >= 0) chunk.resize(size_bytes);
    if (size_bytes == 0 ||
        H5Dread_chunk(dataset.get(), H5P_DEFAULT, start, &skipped_filters, chunk.data()) < 0 ||
        skipped_filters != 0 || hash_chunk(chunk) != expected_hash)
      return make_error(ErrorCode::kDataLoss, "frame {} differs from what was written", frame_index);
    record_progress();
  }
  return {};
}

Status check_description(const std::filesystem::path& path, const ChunkHashes& chunk_hashes,
                         std::span<const Translation> translations) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, ScanReader::open(path));
  if (!std::ranges::equal(reader->list_recorded_indices(), chunk_hashes | std::views::keys))
    return {ErrorCode::kDataLoss, "it lists other frames than were written"};
  if (translations.empty()) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<Translation> stored, reader->read_translations(std::nullopt));
  stored.resize(translations.size());
  const auto are_equal = [](Translation first, Translation second) {
    return first == second || (std::isnan(first.x) && std::isnan(second.x));
  };
  if (std::ranges::equal(stored, translations, are_equal)) return {};
  return {ErrorCode::kDataLoss, "it has other positions than were written"};
}

}  // namespace

uint64_t hash_chunk(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Status check_scan_file(const std::filesystem::path& path, const ChunkHashes& chunk_hashes,
                       std::span<const Translation> translations,
                       const std::function<void()>& record_progress) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_errno_error("cannot open " + path.native());
  ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
  Status status = check_description(path, chunk_hashes, translations);
  if (status.ok()) status = check_chunks(path, chunk_hashes, record_progress);
  if (status.ok()) return {};
  return make_error(ErrorCode::kDataLoss, "the file cannot be read back: {}", status.message());
}

}  // namespace lockstep::ptycho
