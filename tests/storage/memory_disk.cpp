#include "storage/memory_disk.h"

#include <cstring>

namespace lockstep::storage {
namespace {

/// Smaller than a real sector, so that small files tear too. It holds a whole block header.
constexpr size_t kSectorSizeBytes = 64;

}  // namespace

class MemoryDisk::File final : public DiskFile {
 public:
  File(MemoryDisk& disk, size_t inode_index) : disk_(disk), inode_index_(inode_index) {}

  Status write_range(uint64_t offset, ByteSpan bytes) override {
    std::string& content = get_inode().content;
    content.resize(std::max(content.size(), offset + bytes.size()));
    content.replace(offset, bytes.size(), to_string_view(bytes));
    return {};
  }

  Status read_range(uint64_t offset, MutableByteSpan destination) override {
    if (offset > 0 && disk_.failing_read_count > 0) {
      --disk_.failing_read_count;
      return make_error(ErrorCode::kInternal, "injected read failure");
    }
    const std::string& content = get_inode().content;
    if (offset + destination.size() > content.size()) return make_error(ErrorCode::kDataLoss, "short read");
    std::memcpy(destination.data(), content.data() + offset, destination.size());
    return {};
  }

  Result<uint64_t> get_size_bytes() override { return get_inode().content.size(); }
  void start_writeback() override {}

  Status sync_data() override {
    ++disk_.sync_count;
    if (disk_.fails_syncs) return make_error(ErrorCode::kInternal, "injected sync failure");
    get_inode().synced_content = get_inode().content;
    return {};
  }

 private:
  Inode& get_inode() { return disk_.inodes_[inode_index_]; }

  MemoryDisk& disk_;
  size_t inode_index_;
};

Result<std::unique_ptr<DiskFile>> MemoryDisk::open_file(const std::string& name, OpenMode mode) {
  if (fails_opens) return make_error(ErrorCode::kInternal, "injected open failure");
  if (mode == OpenMode::kCreate) {
    if (names_.try_emplace(name, inodes_.size()).second) inodes_.emplace_back();
    get_content(name).clear();
  }
  if (!names_.contains(name)) return make_error(ErrorCode::kNotFound, "{} does not exist", name);
  return std::make_unique<File>(*this, names_.at(name));
}

Status MemoryDisk::remove_file(const std::string& name) {
  names_.erase(name);
  return {};
}

Status MemoryDisk::rename_file(const std::string& name, const std::string& new_name) {
  names_[new_name] = names_.at(name);
  return remove_file(name);
}

Result<std::vector<std::string>> MemoryDisk::list_files() {
  std::vector<std::string> names;
  for (const auto& [name, inode_index] : names_) names.push_back(name);
  return names;
}

Status MemoryDisk::sync_names() {
  ++sync_count;
  synced_names_ = names_;
  return {};
}

void MemoryDisk::drop_unsynced_writes() {
  names_ = synced_names_;
  for (Inode& inode : inodes_) inode.content = inode.synced_content;
}

void MemoryDisk::tear_unsynced_writes(std::mt19937_64& random_engine) {
  const auto survives = [&] { return random_engine() % 4 != 0; };
  std::erase_if(synced_names_,
                [&](const auto& entry) { return !names_.contains(entry.first) && survives(); });
  for (const auto& [name, inode_index] : names_) {
    if (survives()) synced_names_[name] = inode_index;
  }
  for (Inode& inode : inodes_) {
    if (inode.content == inode.synced_content) continue;
    if (survives()) inode.synced_content.resize(inode.content.size());
    const size_t size_bytes = std::min(inode.content.size(), inode.synced_content.size());
    for (size_t offset = 0; offset < size_bytes; offset += kSectorSizeBytes) {
      const size_t sector_bytes = std::min(kSectorSizeBytes, size_bytes - offset);
      if (survives()) inode.synced_content.replace(offset, sector_bytes, inode.content, offset, sector_bytes);
    }
  }
  drop_unsynced_writes();
}

}  // namespace lockstep::storage
