// The sending half of the framing. Private to src/net.
#pragma once

#include <list>

#include "net/byte_stream.h"

namespace lockstep {

struct OutgoingFrame {
  std::string owned_bytes;
  ByteSpan shared_bytes;  ///< Used if owned_bytes is empty.
  std::shared_ptr<const void> owner;
  std::vector<FileDescriptor> descriptors;

  ByteSpan get_payload() const { return owned_bytes.empty() ? shared_bytes : to_bytes(owned_bytes); }
};

class SendQueue {
 public:
  void push(OutgoingFrame frame);
  /// Writes until the queue is empty, `stream` would block, or a bound for one loop turn is reached.
  Status write_to(ByteStream& stream);

  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    uint32_t header;
    OutgoingFrame frame;
  };

  size_t collect_buffers(std::span<iovec> buffers) const;
  void remove_bytes(size_t size_bytes);

  std::list<Entry> entries_;
  size_t front_offset_bytes_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace lockstep
