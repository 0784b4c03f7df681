#include "process/namespaces.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <sstream>

#include "common/file.h"
#include "process/child_startup.h"
#include "process/descendant_guard.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumIdMapSizeBytes = 65'536;
constexpr size_t kHiddenDirectoryInodeCount = 64;
constexpr size_t kIdleChildStackSizeBytes = 4096;

Result<FileDescriptor> open_path(const fs::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC));
  if (!file.is_valid()) return make_errno_error(path.native());
  return file;
}

Status write_process_file(const fs::path& path, std::string_view content) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor file, open_path(path, O_WRONLY));
  return write_all(file.get(), to_bytes(content)).with_context(path.native());
}

/// Returns a uid_map or gid_map that maps each ID of this process's namespace to itself.
Result<std::string> make_identity_map(const char* map_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string own_map,
                            read_file(fs::path("/proc/self") / map_name, kMaximumIdMapSizeBytes));
  std::istringstream ranges(own_map);
  std::string map;
  for (uint64_t first_id = 0, outer_id = 0, count = 0; ranges >> first_id >> outer_id >> count;)
    map += fmt::format("{0} {0} {1}\n", first_id, count);
  return map;
}

Status acquire_capabilities() {
  const uid_t user_id = geteuid();
  const gid_t group_id = getegid();
  if (user_id == 0) return {};
  if (unshare(CLONE_NEWUSER) != 0) return make_errno_error("enter a user namespace");
  LOCKSTEP_RETURN_IF_ERROR(write_process_file("/proc/self/setgroups", "deny"));
  LOCKSTEP_RETURN_IF_ERROR(write_process_file("/proc/self/uid_map", fmt::format("{0} {0} 1", user_id)));
  return write_process_file("/proc/self/gid_map", fmt::format("{0} {0} 1", group_id));
}

/// A mount namespace belongs to a thread.
Status run_on_new_thread(const std::function<Status()>& function) {
  try {
    return std::async(std::launch::async, function).get();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kResourceExhausted, "create a thread: {}", error.what());
  }
}

/// Returns whether hide_path has covered `path` or a directory above it.
bool is_hidden(const fs::path& path, fs::file_status file_status) {
  struct statfs file_system {};
  return fs::is_character_file(file_status) ||
         (statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC &&
          file_system.f_files == kHiddenDirectoryInodeCount && (file_system.f_flags & ST_RDONLY) != 0);
}

Status try_namespaces() {
  LOCKSTEP_RETURN_IF_ERROR(acquire_capabilities());
  LOCKSTEP_RETURN_IF_ERROR(create_user_namespace().status());
  return create_mount_namespace([] { return hide_path("/etc"); }).status();
}

}  // namespace

Status enable_namespaces() {
  // A system may allow a user namespace and then deny its use. There is no way back, so a child tries first.
  int ends[2] = {};
  if (pipe2(ends, O_CLOEXEC) != 0) return make_errno_error("create pipe");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return make_errno_error("create process");
  if (pid == 0) {
    const Status status = try_namespaces();
    _exit(write_all(write_end.get(), to_bytes(status.message())).ok() && status.ok() ? EXIT_SUCCESS
                                                                                     : EXIT_FAILURE);
  }
  write_end = {};
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) != pid) return make_errno_error("wait for process");
  if (wait_status == 0) return acquire_capabilities();
  char message[1024];
  const ssize_t size_bytes = read(read_end.get(), message, sizeof(message));
  return {ErrorCode::kPermissionDenied, std::string(message, std::max<ssize_t>(size_bytes, 0))};
}

Result<FileDescriptor> create_user_namespace() {
  alignas(std::max_align_t) std::byte stack[kIdleChildStackSizeBytes];
  const pid_t pid =
      clone_process(run_idle_child, std::end(stack), CLONE_NEWUSER | CLONE_VM | CLONE_FILES, nullptr);
  if (pid < 0) return make_errno_error("create a user namespace");
  Result<FileDescriptor> user_namespace = [pid]() -> Result<FileDescriptor> {
    const fs::path directory = fmt::format("/proc/{}", pid);
    for (const char* map_name : {"uid_map", "gid_map"}) {
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string map, make_identity_map(map_name));
      LOCKSTEP_RETURN_IF_ERROR(write_process_file(directory / map_name, map));
    }
    return open_path(directory / "ns/user", O_RDONLY);
  }();
  kill(pid, SIGKILL);
  while (waitpid(pid, nullptr, __WALL) != pid) LOCKSTEP_CHECK(errno == EINTR);
  return user_namespace;
}

Result<FileDescriptor> create_mount_namespace(const std::function<Status()>& prepare_mounts) {
  FileDescriptor mount_namespace;
  LOCKSTEP_RETURN_IF_ERROR(run_on_new_thread([&]() -> Status {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0)
      return make_errno_error("create a mount namespace");
    LOCKSTEP_ASSIGN_OR_RETURN(mount_namespace, open_path("/proc/thread-self/ns/mnt", O_RDONLY));
    return prepare_mounts();
  }));
  return mount_namespace;
}

Status update_mount_namespace(const FileDescriptor& mount_namespace,
                              const std::function<Status()>& prepare_mounts) {
  return run_on_new_thread([&]() -> Status {
    if (unshare(CLONE_FS) != 0 || setns(mount_namespace.get(), CLONE_NEWNS) != 0)
      return make_errno_error("enter a mount namespace");
    return prepare_mounts();
  });
}

Status hide_path(const fs::path& path, const fs::path& visible_directory,
                 const std::function<Status()>& add_files) {
  std::error_code error;
  const fs::file_status file_status = fs::status(path, error);
  if (!fs::exists(file_status) || is_hidden(path, file_status)) return {};
  if (!fs::is_directory(file_status)) {
    if (mount("/dev/null", path.c_str(), nullptr, MS_BIND, nullptr) == 0) return {};
    return make_errno_error("hide " + path.native());
  }
  FileDescriptor visible_content;
  if (!visible_directory.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(visible_content, open_path(visible_directory, O_PATH));
  }
  constexpr int kFlags = MS_NOSUID | MS_NODEV;
  const std::string options = fmt::format("size=64k,nr_inodes={},mode=0700", kHiddenDirectoryInodeCount);
  if (mount(get_marked_mount_source().c_str(), path.c_str(), "tmpfs", kFlags, options.c_str()) != 0)
    return make_errno_error("hide " + path.native());
  if (!visible_directory.empty()) {
    fs::create_directories(visible_directory, error);
    const std::string source = fmt::format("/proc/self/fd/{}", visible_content.get());
    if (mount(source.c_str(), visible_directory.c_str(), nullptr, MS_BIND | MS_REC, nullptr) != 0)
      return make_errno_error("mount " + visible_directory.native());
  }
  if (add_files) LOCKSTEP_RETURN_IF_ERROR(add_files());
  // A file that a job wrote here would exist only in memory.
  if (mount(nullptr, path.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | kFlags, nullptr) == 0)
    return {};
  return make_errno_error("make " + path.native() + " read-only");
}

}  // namespace lockstep
