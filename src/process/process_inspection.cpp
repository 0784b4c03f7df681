#include "process/process_inspection.h"

#include <unistd.h>

#include <charconv>
#include <sstream>

#include "common/file.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumProcFileSizeBytes = size_t{8} << 20;
/// Bounds the time that one inspection takes from the control thread.
constexpr size_t kMaximumInspectedProcessCount = 1024;

std::string read_proc_file(pid_t pid, std::string_view name) {
  Result<std::string> content = read_file(fmt::format("/proc/{}/{}", pid, name), kMaximumProcFileSizeBytes);
  return content.ok() ? std::move(*content) : std::string();
}

/// Returns the rest of the first entry that starts with `prefix`.
std::optional<std::string> find_entry(std::string_view entries, char separator, std::string_view prefix) {
  while (!entries.empty()) {
    const std::string_view entry = entries.substr(0, entries.find(separator));
    if (entry.starts_with(prefix)) return std::string(entry.substr(prefix.size()));
    entries.remove_prefix(std::min(entry.size() + 1, entries.size()));
  }
  return std::nullopt;
}

bool is_suspended(pid_t pid, std::string_view state) {
  if (state.starts_with('T') || state.starts_with('t')) return true;
  if (!state.starts_with('S') && !state.starts_with('D')) return false;
  // A frozen process has no state of its own. It sleeps in one of these kernel functions.
  const std::string wait_channel = read_proc_file(pid, "wchan");
  return wait_channel == "__refrigerator" || wait_channel == "do_freezer_trap";
}

std::vector<std::filesystem::path> list_proc_directory(pid_t pid, std::string_view name) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/{}", pid, name), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

void append_thread_children(pid_t pid, std::string_view thread_id, std::vector<pid_t>& children) {
  const std::string text = read_proc_file(pid, fmt::format("task/{}/children", thread_id));
  const char* const end = text.data() + text.size();
  for (const char* position = text.data(); position < end; ++position) {
    pid_t child = 0;
    position = std::from_chars(position, end, child).ptr;
    if (child > 0) children.push_back(child);
  }
}

/// Returns `pid` and its descendants, parents first.
std::vector<pid_t> list_process_tree(pid_t pid) {
  std::vector<pid_t> pids{pid};
  for (size_t index = 0; index < pids.size() && pids.size() < kMaximumInspectedProcessCount; ++index) {
    const std::vector<pid_t> children = list_children(pids[index]);
    pids.insert(pids.end(), children.begin(), children.end());
  }
  pids.resize(std::min(pids.size(), kMaximumInspectedProcessCount));
  return pids;
}

}  // namespace

std::vector<pid_t> list_main_thread_children(pid_t pid) {
  std::vector<pid_t> children;
  append_thread_children(pid, std::to_string(pid), children);
  return children;
}

std::vector<pid_t> list_children(pid_t pid) {
  std::vector<pid_t> children;
  for (const std::filesystem::path& thread : list_proc_directory(pid, "task"))
    append_thread_children(pid, thread.filename().native(), children);
  return children;
}

std::vector<pid_t> list_visible_processes() {
  std::vector<pid_t> pids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (const pid_t pid = std::atoi(entry->path().filename().c_str()); pid > 0) pids.push_back(pid);
  }
  return pids;
}

bool has_other_network_namespace(pid_t pid) {
  std::error_code error;
  const bool is_same =
      std::filesystem::equivalent(fmt::format("/proc/{}/ns/net", pid), "/proc/self/ns/net", error);
  return !error && !is_same;
}

std::string read_wait_channel(pid_t pid) {
  const std::string name = read_proc_file(pid, "wchan");
  return name == "0" ? std::string() : name;
}

std::vector<uint64_t> list_socket_inodes(pid_t pid) {
  constexpr std::string_view kPrefix = "socket:[";
  std::vector<uint64_t> inodes;
  for (const pid_t member_pid : list_process_tree(pid)) {
    for (const std::filesystem::path& link : list_proc_directory(member_pid, "fd")) {
      // Unlike stat, this cannot block on the file system of an open file.
      std::error_code error;
      const std::string target = std::filesystem::read_symlink(link, error);
      if (target.starts_with(kPrefix))
        std::from_chars(target.data() + kPrefix.size(), target.data() + target.size(), inodes.emplace_back());
    }
  }
  return inodes;
}

std::optional<ThreadUsage> read_main_thread_usage(pid_t pid) {
  // In proc(5), the state is field 3, after the parenthesized name, and the CPU times are fields 14 and 15.
  const std::string text = read_proc_file(pid, fmt::format("task/{}/stat", pid));
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  fields >> state;
  std::string skipped_field;
  for (int number = 4; number < 14; ++number) fields >> skipped_field;
  int64_t user_tick_count = 0;
  int64_t system_tick_count = 0;
  if (!(fields >> user_tick_count >> system_tick_count)) return std::nullopt;
  const std::chrono::milliseconds cpu_time((user_tick_count + system_tick_count) * 1000 /
                                           ::sysconf(_SC_CLK_TCK));
  return ThreadUsage{state == 'R', cpu_time};
}

std::optional<SuspendedProcess> find_suspended_process(pid_t pid) {
  for (const pid_t member_pid : list_process_tree(pid)) {
    const std::string status = read_proc_file(member_pid, "status");
    if (is_suspended(member_pid, find_entry(status, '\n', "State:\t").value_or("")))
      return SuspendedProcess{member_pid, find_entry(status, '\n', "voluntary_ctxt_switches:").value_or("")};
  }
  return std::nullopt;
}

}  // namespace lockstep
