// The receiving half of the framing. Private to src/net.
#pragma once

#include "net/byte_stream.h"
#include "net/connection.h"

namespace lockstep {

class FrameReader {
 public:
  /// With `reads_ahead`, one system call can return many small frames. Without it, no byte after the current
  /// frame is read, which keeps descriptors with their frame and lets another reader take over the socket.
  FrameReader(size_t maximum_frame_size_bytes, bool reads_ahead)
      : maximum_frame_size_bytes_(maximum_frame_size_bytes), reads_ahead_(reads_ahead) {}
  FrameReader(const FrameReader&) = delete;

  /// Returns no frame if `stream` would block or a bound for one loop turn is reached.
  Result<std::optional<Frame>> read_frame(ByteStream& stream);
  void set_next_destination(MutableByteSpan destination) { next_destination_ = destination; }
  bool has_buffered_input() const { return !unparsed_bytes_.empty(); }

 private:
  MutableByteSpan get_header_bytes() { return std::as_writable_bytes(std::span(&header_, 1)); }
  Result<size_t> fill_missing_bytes(ByteStream& stream);
  Status start_payload();

  size_t maximum_frame_size_bytes_;
  bool reads_ahead_;
  uint32_t header_ = 0;
  bool is_reading_payload_ = false;
  Frame frame_;
  MutableByteSpan missing_bytes_ = get_header_bytes();  // The rest of the header or of the payload.
  std::optional<MutableByteSpan> next_destination_;
  std::vector<std::byte> read_ahead_buffer_;  // Freed when parsed, so an idle connection has no buffer.
  ByteSpan unparsed_bytes_;
};

}  // namespace lockstep
