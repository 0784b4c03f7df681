#pragma once

#include "common/file_descriptor.h"
#include "net/event_loop.h"

namespace lockstep {

/// A longer line is delivered in pieces.
inline constexpr size_t kMaximumLineSizeBytes = size_t{64} << 10;

/// Reads a process's output from a pipe, and delivers it in batches of complete lines. It reads at most
/// about 13 MB/s, and nothing while its consumer is congested; the writer then blocks, and no output is lost.
class LineReader {
 public:
  struct Callbacks {
    std::function<void(std::string lines)> on_lines;  ///< Must not destroy the reader.
    std::function<bool()> is_congested;
  };

  LineReader(EventLoop& loop, FileDescriptor pipe, Callbacks callbacks);
  LineReader(const LineReader&) = delete;

  /// Delivers all that has been written so far, and ends an incomplete last line.
  void flush_lines();

 private:
  void watch_pipe();
  void handle_readable();
  /// Returns the result of read.
  ssize_t read_batch();

  FileDescriptor pipe_;
  Callbacks callbacks_;
  DescriptorWatcher watcher_;
  Timer pause_timer_;
  std::string incomplete_line_;
};

}  // namespace lockstep
