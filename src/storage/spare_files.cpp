#include "storage/spare_files.h"

#include <utility>

namespace lockstep::storage {
namespace {

constexpr std::string_view kNameSuffix = ".spare";
constexpr size_t kMaximumFileCount = 8;
constexpr uint64_t kMaximumFileSizeBytes = uint64_t{512} << 10;

}  // namespace

bool SpareFiles::is_spare_name(std::string_view name) { return name.ends_with(kNameSuffix); }

Status SpareFiles::release_file(const std::string& name) {
  const Result<std::unique_ptr<DiskFile>> file = disk_->open_file(name, OpenMode::kRead);
  const Result<uint64_t> size_bytes = file.ok() ? (*file)->get_size_bytes() : file.status();
  if (size_bytes.ok() && *size_bytes <= kMaximumFileSizeBytes && names_by_size_.size() < kMaximumFileCount) {
    std::string spare_name = fmt::format("{}{}", ++last_file_number_, kNameSuffix);
    // A rename can fail on a full disk, where the removal must still succeed.
    if (disk_->rename_file(name, spare_name).ok()) {
      names_by_size_.emplace(*size_bytes, std::move(spare_name));
      return {};
    }
  }
  return disk_->remove_file(name);
}

Result<std::unique_ptr<DiskFile>> SpareFiles::create_file(const std::string& name, uint64_t size_bytes) {
  const auto end = names_by_size_.upper_bound(2 * size_bytes);
  if (end == names_by_size_.begin() || !disk_->rename_file(std::prev(end)->second, name).ok()) {
    return disk_->open_file(name, OpenMode::kCreate);
  }
  names_by_size_.erase(std::prev(end));
  return disk_->open_file(name, OpenMode::kWrite);
}

Status SpareFiles::remove_all_files() {
  for (const auto& [size_bytes, name] : std::exchange(names_by_size_, {})) {
    LOCKSTEP_RETURN_IF_ERROR(disk_->remove_file(name));
  }
  return {};
}

}  // namespace lockstep::storage
