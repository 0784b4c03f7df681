// Preloaded into a worker. While the file $LOCKSTEP_TEST_DISK.error, .full or .hang exists, reads, writes
// and syncs of the files in the directory $LOCKSTEP_TEST_DISK fail with EIO, fail with ENOSPC or block.
#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <string>

namespace {

struct Paths {
  std::string directory;
  std::string error_file;
  std::string full_file;
  std::string hang_file;
};

/// Never destroyed, because threads write until the process has exited.
const Paths* paths = nullptr;

[[gnu::constructor]] void load_paths() {
  if (const char* text = std::getenv("LOCKSTEP_TEST_DISK")) {
    const std::string directory = text;
    paths = new Paths{directory + "/", directory + ".error", directory + ".full", directory + ".hang"};
  }
  unsetenv("LD_PRELOAD");
}

bool has_file(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

bool is_on_disk(int descriptor) {
  std::array<char, PATH_MAX> target{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  return readlink(link.c_str(), target.data(), target.size() - 1) > 0 &&
         std::string_view(target.data()).starts_with(paths->directory);
}

/// Returns true, with errno set, if the operation must fail.
bool inject_fault(int descriptor, bool needs_space) {
  if (paths == nullptr) return false;
  while (has_file(paths->hang_file) && is_on_disk(descriptor)) usleep(20'000);
  const bool has_error = has_file(paths->error_file);
  if (!(has_error || (needs_space && has_file(paths->full_file))) || !is_on_disk(descriptor)) return false;
  errno = has_error ? EIO : ENOSPC;
  return true;
}

template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" {

ssize_t pread(int descriptor, void* bytes, size_t size_bytes, off_t offset) {
  static const auto original = find_original<decltype(pread)>("pread");
  return inject_fault(descriptor, /*needs_space=*/false) ? -1
                                                         : original(descriptor, bytes, size_bytes, offset);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size_bytes, off_t offset) {
  static const auto original = find_original<decltype(pwrite)>("pwrite");
  return inject_fault(descriptor, /*needs_space=*/true) ? -1
                                                        : original(descriptor, bytes, size_bytes, offset);
}

int fdatasync(int descriptor) {
  static const auto original = find_original<decltype(fdatasync)>("fdatasync");
  return inject_fault(descriptor, /*needs_space=*/false) ? -1 : original(descriptor);
}

int fsync(int descriptor) {
  static const auto original = find_original<decltype(fsync)>("fsync");
  return inject_fault(descriptor, /*needs_space=*/false) ? -1 : original(descriptor);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
