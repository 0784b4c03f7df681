#include "storage/node/range_server.h"

#include "storage/format/block_file.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// A worker may be asked for a program file shortly before its own coordinator tells it to fetch that file.
constexpr Duration kFetchStartTimeout = std::chrono::milliseconds(500);
constexpr Duration kFetchEndTimeout = std::chrono::seconds(30);
constexpr size_t kMaximumWaitingReadCount = 4096;

}  // namespace

void RangeServer::serve_read(const wire::ReadRanges& request, TransferCallback on_result) {
  TransferResult result = read_ranges(request);
  if (result.missing_range_indexes.empty() || request.program_sha256().empty() ||
      waiting_reads_.size() >= kMaximumWaitingReadCount) {
    return on_result(std::move(result));
  }
  const auto read =
      waiting_reads_.insert(waiting_reads_.end(), {request, std::move(on_result), Timer(loop_)});
  read->timer.start_periodic(kFetchStartTimeout, [this, read] {
    read->wait_duration += kFetchStartTimeout;
    if (!fetch_counts_.contains(read->request.program_sha256()) || read->wait_duration >= kFetchEndTimeout) {
      answer_waiting_read(read);
    }
  });
}

bool RangeServer::has_program_file(const std::string& sha256, const proto::BlockRef& block) {
  if (open_program_file(sha256).ok()) return true;
  const auto file = files_.open_file(to_block_key(block.id()), OpenMode::kRead);
  if (!file.ok()) return false;
  const Result<uint64_t> size_bytes = (*file)->get_size_bytes();
  return size_bytes.ok() && *size_bytes >= kBlockHeaderSizeBytes + block.size_bytes();
}

void RangeServer::end_program_fetch(const std::string& sha256) {
  if (--fetch_counts_.at(sha256) == 0) fetch_counts_.erase(sha256);
}

void RangeServer::offer_program_file(const std::string& sha256, std::filesystem::path path) {
  program_paths_[sha256] = std::move(path);
  for (auto read = waiting_reads_.begin(); read != waiting_reads_.end();) {
    const auto current = read++;
    if (current->request.program_sha256() == sha256) answer_waiting_read(current);
  }
}

void RangeServer::answer_waiting_read(std::list<WaitingRead>::iterator read) {
  const TransferCallback on_result = std::move(read->on_result);
  TransferResult result = read_ranges(read->request);
  waiting_reads_.erase(read);
  on_result(std::move(result));
}

Result<std::unique_ptr<DiskFile>> RangeServer::open_program_file(const std::string& sha256) {
  const std::filesystem::path* path = find_value(program_paths_, sha256);
  if (path == nullptr) return Status(ErrorCode::kNotFound, "not cached");
  Result<std::unique_ptr<DiskFile>> file = open_local_file(*path, OpenMode::kRead);
  if (file.status().code() == ErrorCode::kNotFound) program_paths_.erase(sha256);
  return file;
}

TransferResult RangeServer::read_ranges(const wire::ReadRanges& request) {
  uint64_t size_bytes = 0;
  for (const wire::BlockRange& range : request.ranges()) size_bytes += range.size_bytes();
  if (size_bytes > kChunkSizeBytes) {
    return {make_error(ErrorCode::kInvalidArgument, "a read of {} bytes exceeds the limit of {} bytes",
                       size_bytes, kChunkSizeBytes)};
  }
  const std::shared_ptr<std::byte[]> buffer(new std::byte[size_bytes]);
  TransferResult result{.payload = {{buffer.get(), size_bytes}, buffer}};

  Result<std::unique_ptr<DiskFile>> file = open_program_file(request.program_sha256());
  const bool reads_blocks = !file.ok();
  const uint64_t header_size_bytes = reads_blocks ? kBlockHeaderSizeBytes : 0;
  std::optional<BlockKey> open_key;
  size_t offset = 0;
  for (int index = 0; index < request.ranges_size(); offset += request.ranges(index++).size_bytes()) {
    const wire::BlockRange& range = request.ranges(index);
    const BlockKey key = to_block_key(range.id());
    if (reads_blocks && std::exchange(open_key, key) != key) {
      file = files_.open_file(key, OpenMode::kRead);
    }
    const MutableByteSpan destination(buffer.get() + offset, range.size_bytes());
    if (file.ok() && (*file)->read_range(header_size_bytes + range.offset(), destination).ok()) continue;
    std::ranges::fill(destination, std::byte{0});
    result.missing_range_indexes.push_back(index);
  }
  return result;
}

}  // namespace lockstep::storage
