#include "process/forked_process.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <list>
#include <sstream>

namespace lockstep {
namespace {

constexpr size_t kChildStackSizeBytes = size_t{32} << 10;

/// Returns the paths that execvp would try.
std::vector<std::string> list_executable_paths(const std::string& command, const std::string& search_path) {
  if (command.find('/') != std::string::npos) return {command};
  std::istringstream directories(search_path);
  std::vector<std::string> paths;
  for (std::string directory; std::getline(directories, directory, ':');) {
    paths.push_back(fmt::format("{}/{}", directory.empty() ? "." : directory, command));
  }
  return paths;
}

/// Linux ignores RLIMIT_LOCKS but passes it to every descendant, also through `env -i`. The hard limit of a
/// scope's processes is `scope_id` below this process's. DescendantGuard uses the soft limit.
Status set_scope_id(pid_t pid, uint64_t scope_id) {
  rlimit limit{};
  if (getrlimit(RLIMIT_LOCKS, &limit) != 0) return make_errno_error("read RLIMIT_LOCKS");
  limit.rlim_max = get_scope_limit(scope_id);
  limit.rlim_cur = std::min(limit.rlim_cur, limit.rlim_max);
  return prlimit(pid, RLIMIT_LOCKS, &limit, nullptr) == 0 ? Status() : make_errno_error("set RLIMIT_LOCKS");
}

}  // namespace

uint64_t get_scope_limit(uint64_t scope_id) {
  rlimit limit{};
  LOCKSTEP_CHECK(getrlimit(RLIMIT_LOCKS, &limit) == 0);
  return limit.rlim_max - scope_id;
}

uint64_t find_scope_id(pid_t pid) {
  rlimit own_limit{};
  rlimit limit{};
  if (getrlimit(RLIMIT_LOCKS, &own_limit) != 0 || prlimit(pid, RLIMIT_LOCKS, nullptr, &limit) != 0) return 0;
  return own_limit.rlim_max - limit.rlim_max;
}

/// Everything that a child accesses before exec.
struct ForkedProcess::ChildMemory {
  /// Returns an instance that is not released while its child uses it, even if the caller releases it.
  static std::shared_ptr<ChildMemory> allocate_instance() {
    static auto& instances = *new std::vector<std::shared_ptr<ChildMemory>>;
    std::erase_if(instances, [](const auto& instance) { return instance->is_in_use == 0; });
    return instances.emplace_back(new ChildMemory);
  }

  const char** store_strings(std::vector<std::string> strings) {
    std::vector<const char*>& pointers = pointer_arrays.emplace_back();
    for (const std::string& text : string_arrays.emplace_back(std::move(strings)))
      pointers.push_back(text.c_str());
    pointers.push_back(nullptr);
    return pointers.data();
  }

  ChildStartup startup;
  std::vector<int> descriptors;
  std::list<std::vector<std::string>> string_arrays;
  std::list<std::vector<const char*>> pointer_arrays;
  std::atomic<pid_t> is_in_use = 0;  ///< The kernel clears it when the child calls exec or exits.
  alignas(std::max_align_t) std::byte stack[kChildStackSizeBytes];
};

Result<ForkedProcess> ForkedProcess::fork_child(const ProcessImage& image,
                                                std::span<const FileDescriptor> descriptors) {
  if (image.arguments.empty())
    return make_error(ErrorCode::kInvalidArgument, "the program has no arguments[0]");
  ForkedProcess process;
  process.start_event_.reset(eventfd(0, EFD_CLOEXEC));
  if (!process.start_event_.is_valid()) return make_errno_error("create eventfd");

  process.memory_ = ChildMemory::allocate_instance();
  ChildMemory& memory = *process.memory_;
  for (const FileDescriptor& descriptor : descriptors) memory.descriptors.push_back(descriptor.get());
  memory.descriptors.push_back(process.start_event_.get());
  std::vector<std::string> shell_arguments = image.arguments;
  shell_arguments.emplace(shell_arguments.begin(), "/bin/sh");
  ChildStartup& startup = memory.startup;
  startup.parent_pid = getpid();
  startup.nice_value = getpriority(PRIO_PROCESS, 0) + image.nice_increment;
  startup.user_namespace = image.user_namespace ? image.user_namespace->get() : -1;
  startup.mount_namespace = image.mount_namespace ? image.mount_namespace->get() : -1;
  startup.descriptors = memory.descriptors.data();
  startup.descriptor_count = static_cast<int>(memory.descriptors.size());
  startup.working_directories = memory.store_strings(image.working_directories);
  startup.shell_arguments = memory.store_strings(std::move(shell_arguments));
  startup.executable_paths =
      memory.store_strings(list_executable_paths(image.arguments[0], image.search_path));

  memory.is_in_use = 1;
  process.pid_ =
      clone_process(run_child_startup, std::end(memory.stack), CLONE_VM | CLONE_CHILD_CLEARTID | SIGCHLD,
                    &memory.startup, nullptr, nullptr, &memory.is_in_use);
  if (process.pid_ < 0) {
    memory.is_in_use = 0;
    return make_errno_error("create process");
  }
  // This cannot fail, because the child has neither called exec nor been reaped.
  LOCKSTEP_CHECK(setpgid(process.pid_, process.pid_) == 0);
  if (Status status = set_scope_id(process.pid_, image.scope_id); !status.ok()) {
    kill(process.pid_, SIGKILL);
    return status;
  }
  return process;
}

Status ForkedProcess::execute_program(const Environment& environment) {
  const FileDescriptor start_event = std::move(start_event_);
  std::vector<std::string> entries;
  for (const auto& [name, value] : environment) entries.push_back(fmt::format("{}={}", name, value));
  memory_->startup.environment = memory_->store_strings(std::move(entries));
  return eventfd_write(start_event.get(), 1) == 0 ? Status() : make_errno_error("start process");
}

void ForkedProcess::release_unused_memory() {
  if (memory_ && memory_->is_in_use == 0 && !start_event_.is_valid()) memory_.reset();
}

bool ForkedProcess::is_ready() const {
  return !memory_ || memory_->is_in_use == 0 || memory_->startup.step >= StartupStep::kReady;
}

std::optional<std::string> ForkedProcess::describe_file_operation() const {
  if (!memory_ || memory_->is_in_use == 0) return std::nullopt;
  const ChildStartup& startup = memory_->startup;
  const StartupStep step = startup.step;
  if (step == StartupStep::kReady) return std::nullopt;
  if (step == StartupStep::kEnteringDirectory) {
    const char* const directory = startup.working_directories[0];
    return fmt::format("enter the working directory {}", directory != nullptr ? directory : "");
  }
  return fmt::format("{} {}", step == StartupStep::kExecuting ? "execute" : "open",
                     startup.shell_arguments[1]);
}

}  // namespace lockstep
