#include "ptycho/formats/files/reader_process.h"

#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <span>

#include "ptycho/formats/input_error.h"
#include "utilities/system_compatibility.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMinimumLimitSeconds = 3;
constexpr uint64_t kSlowestFilterBytesPerSecond = 10'000'000;
constexpr uint64_t kMaximumFileAllowanceBytes = 1'000'000'000;

// Set only in a child, which has one thread.
bool is_reader_process = false;
uint64_t file_allowance_bytes = 0;

struct ResponseHeader {
  uint64_t error_code = 0;
  uint64_t size_bytes = 0;  ///< Of the result or the error message that follows.
};

/// `transfer` is send or recv. Returns false once the other process has ended.
template <typename Transfer, typename Byte>
bool transfer_bytes(Transfer transfer, int socket, std::span<Byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = transfer(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size > 0) bytes = bytes.subspan(size);
    if (size == 0 || (size < 0 && errno != EINTR)) return false;
  }
  return true;
}

bool send_bytes(int socket, const void* data, size_t size) {
  return transfer_bytes(send, socket, std::span(static_cast<const char*>(data), size));
}

bool receive_bytes(int socket, void* data, size_t size) {
  return transfer_bytes(recv, socket, std::span(static_cast<char*>(data), size));
}

/// An exception must not unwind into the parent's code, so it terminates the child.
[[noreturn]] void serve_requests(int socket, const ReaderProcess::Handler& handler) noexcept {
  is_reader_process = true;
  // A copy of another child's socket would hide the parent's exit from that child.
  dup2(socket, STDIN_FILENO);
  syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, 0);
  const rlimit no_core_file{};
  setrlimit(RLIMIT_CORE, &no_core_file);
  std::signal(SIGPROF, SIG_DFL);
  for (uint64_t request = 0; receive_bytes(STDIN_FILENO, &request, sizeof(request));) {
    restart_processor_time_limit();
    const Result<std::string> result = handler(request);
    const Status& status = result.status();
    const std::string_view body = result.ok() ? *result : status.message();
    const ResponseHeader header{static_cast<uint64_t>(status.code()), body.size()};
    if (!send_bytes(STDIN_FILENO, &header, sizeof(header)) ||
        !send_bytes(STDIN_FILENO, body.data(), body.size()))
      break;
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace

Result<std::unique_ptr<ReaderProcess>> ReaderProcess::start(const Handler& handler) {
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets) != 0) return make_errno_error("socketpair");
  const pid_t pid = fork();
  if (pid == 0) serve_requests(sockets[1], handler);
  const Status status = pid < 0 ? make_errno_error("fork") : Status();
  close(sockets[1]);
  if (status.ok()) return std::make_unique<ReaderProcess>(pid, sockets[0]);
  close(sockets[0]);
  return status;
}

Result<std::string> ReaderProcess::run_function(const std::function<Result<std::string>()>& function) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto process, start([&](uint64_t) { return function(); }));
  process->send_request(0);
  return process->receive_response();
}

ReaderProcess::~ReaderProcess() {
  kill(pid_, SIGKILL);
  close(socket_);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ReaderProcess::send_request(uint64_t request) const { send_bytes(socket_, &request, sizeof(request)); }

Result<std::string> ReaderProcess::receive_response() {
  ResponseHeader header;
  if (!receive_bytes(socket_, &header, sizeof(header))) return describe_exit();
  std::string body(header.size_bytes, '\0');
  if (!receive_bytes(socket_, body.data(), body.size())) return describe_exit();
  const auto code = static_cast<ErrorCode>(header.error_code);
  if (code != ErrorCode::kOk) return Status(code, body);
  return body;
}

Status ReaderProcess::describe_exit() const {
  siginfo_t exit_info{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &exit_info, WEXITED | WNOWAIT));
  if (exit_info.si_status == SIGPROF) {
    return make_input_error("the file is probably corrupt: the HDF5 library stopped making progress");
  }
  if (exit_info.si_code == CLD_KILLED && exit_info.si_status == SIGKILL) {
    return make_input_error("the process that read the file was killed, possibly for lack of memory");
  }
  return make_input_error("the file is probably corrupt: the HDF5 library crashed ({})",
                          exit_info.si_code == CLD_EXITED ? "exit" : strsignal(exit_info.si_status));
}

void restart_processor_time_limit(uint64_t size_bytes) {
  if (!is_reader_process) return;
  const uint64_t seconds =
      kMinimumLimitSeconds + (size_bytes + file_allowance_bytes) / kSlowestFilterBytesPerSecond;
  const itimerval timer{.it_value = {.tv_sec = static_cast<time_t>(seconds)}};
  setitimer(ITIMER_PROF, &timer, nullptr);
}

void remove_processor_time_limit() {
  const itimerval timer{};
  if (std::exchange(is_reader_process, false)) setitimer(ITIMER_PROF, &timer, nullptr);
}

void allow_time_for_file(uint64_t size_bytes) {
  constexpr uint64_t kCompressionRatio = 10;
  if (!is_reader_process) return;
  file_allowance_bytes =
      std::clamp(kCompressionRatio * size_bytes, file_allowance_bytes, kMaximumFileAllowanceBytes);
  restart_processor_time_limit();
}

}  // namespace lockstep::ptycho
