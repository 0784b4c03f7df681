#include "common/memory_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace lockstep {

Result<FileDescriptor> create_memory_file(const char* name, size_t size_bytes) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_valid()) return make_errno_error("create memory file");
  if (size_bytes > 0 && ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0) {
    return make_errno_error("resize memory file");
  }
  return file;
}

Result<MemoryMapping> MemoryMapping::map_range(int descriptor, size_t offset, size_t size_bytes,
                                               Access access) {
  MemoryMapping mapping;
  if (size_bytes == 0) return mapping;
  const int protection = access == Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ;
  void* address = mmap(nullptr, size_bytes, protection, MAP_SHARED, descriptor, static_cast<off_t>(offset));
  if (address == MAP_FAILED) return make_errno_error("map file");
  mapping.bytes_ = {static_cast<std::byte*>(address), size_bytes};
  return mapping;
}

Result<MemoryMapping> MemoryMapping::map_file(int descriptor, Access access) {
  struct stat file_status {};
  if (fstat(descriptor, &file_status) != 0) return make_errno_error("get file size");
  return map_range(descriptor, 0, file_status.st_size, access);
}

MemoryMapping::~MemoryMapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace lockstep
