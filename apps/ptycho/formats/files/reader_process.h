// Reads HDF5 files in a child process, because the library can crash or loop on corrupt metadata
// (journal/decisions/file-input.md).
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "lockstep/status.h"

namespace lockstep::ptycho {

/// Not thread-safe.
class ReaderProcess {
 public:
  using Handler = std::function<Result<std::string>(uint64_t request)>;

  /// The child calls its own copy of `handler` for each request. No other thread may be inside HDF5.
  static Result<std::unique_ptr<ReaderProcess>> start(const Handler& handler);
  /// Calls `function` in a new child.
  static Result<std::string> run_function(const std::function<Result<std::string>()>& function);

  ReaderProcess(pid_t pid, int socket) : pid_(pid), socket_(socket) {}
  ReaderProcess(const ReaderProcess&) = delete;
  ReaderProcess& operator=(const ReaderProcess&) = delete;
  ~ReaderProcess();

  /// receive_response reports any failure.
  void send_request(uint64_t request) const;
  /// Returns the result for the oldest unanswered request, or kInvalidArgument if the child has died.
  Result<std::string> receive_response();

 private:
  Status describe_exit() const;

  pid_t pid_;
  int socket_;
};

/// In a ReaderProcess, restarts the limit on the processor time of the next HDF5 calls, which may
/// decompress `size_bytes`. Waiting for slow storage or for a core does not count.
void restart_processor_time_limit(uint64_t size_bytes = 0);

/// In a ReaderProcess, ends the limit for a handler that reads no file with HDF5 itself.
void remove_processor_time_limit();

/// Raises every later limit, because one call can decompress a large part of a file with this size.
void allow_time_for_file(uint64_t size_bytes);

}  // namespace lockstep::ptycho
