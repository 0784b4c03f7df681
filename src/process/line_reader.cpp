#include "process/line_reader.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <array>

namespace lockstep {
namespace {

/// The pause after each read. It batches lines, and bounds the time that one process takes from the worker.
constexpr Duration kReadInterval = std::chrono::milliseconds(5);

}  // namespace

LineReader::LineReader(EventLoop& loop, FileDescriptor pipe, Callbacks callbacks)
    : pipe_(std::move(pipe)),
      callbacks_(std::move(callbacks)),
      watcher_(loop, pipe_.get()),
      pause_timer_(loop) {
  watch_pipe();
}

void LineReader::flush_lines() {
  int unread_size_bytes = 0;
  ioctl(pipe_.get(), FIONREAD, &unread_size_bytes);
  while (unread_size_bytes > 0) {
    const ssize_t size_bytes = read_batch();
    if (size_bytes <= 0) break;
    unread_size_bytes -= static_cast<int>(size_bytes);
  }
  if (!incomplete_line_.empty()) callbacks_.on_lines(std::exchange(incomplete_line_, {}) + '\n');
}

void LineReader::watch_pipe() {
  watcher_.watch_readable([this] { handle_readable(); });
}

void LineReader::handle_readable() {
  watcher_.watch_readable(nullptr);
  const bool is_at_end = !callbacks_.is_congested() && read_batch() == 0;
  if (!is_at_end) pause_timer_.start(kReadInterval, [this] { watch_pipe(); });
}

ssize_t LineReader::read_batch() {
  std::array<char, kMaximumLineSizeBytes> buffer;
  const ssize_t size_bytes = read(pipe_.get(), buffer.data(), buffer.size());
  if (size_bytes <= 0) return size_bytes;
  std::string lines = std::exchange(incomplete_line_, {});
  lines.append(buffer.data(), size_bytes);
  const size_t complete_size_bytes = lines.rfind('\n') + 1;
  if (lines.size() - complete_size_bytes < kMaximumLineSizeBytes) {
    incomplete_line_ = lines.substr(complete_size_bytes);
    lines.resize(complete_size_bytes);
  }
  if (!lines.empty()) callbacks_.on_lines(std::move(lines));
  return size_bytes;
}

}  // namespace lockstep
