#include "net/send_queue.h"

#include <array>
#include <bit>

namespace lockstep {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kMaximumBuffersPerWrite = 256;
constexpr size_t kMaximumBytesPerTurn = size_t{4} << 20;

}  // namespace

void SendQueue::push(OutgoingFrame frame) {
  const size_t payload_size_bytes = frame.get_payload().size();
  LOCKSTEP_CHECK(payload_size_bytes <= UINT32_MAX);
  size_bytes_ += sizeof(Entry::header) + payload_size_bytes;
  entries_.push_back({static_cast<uint32_t>(payload_size_bytes), std::move(frame)});
}

Status SendQueue::write_to(ByteStream& stream) {
  std::array<iovec, kMaximumBuffersPerWrite> buffers;
  for (size_t total_bytes = 0; !entries_.empty() && total_bytes < kMaximumBytesPerTurn;) {
    const size_t buffer_count = collect_buffers(buffers);
    std::vector<FileDescriptor>& descriptors = entries_.front().frame.descriptors;
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t written_bytes,
                              stream.write({buffers.data(), buffer_count}, descriptors));
    if (written_bytes == 0) break;
    descriptors.clear();
    remove_bytes(written_bytes);
    total_bytes += written_bytes;
  }
  return {};
}

size_t SendQueue::collect_buffers(std::span<iovec> buffers) const {
  size_t buffer_count = 0;
  size_t offset_bytes = front_offset_bytes_;
  for (const Entry& entry : entries_) {
    // Descriptors accompany the first byte of a write, so their frame must start one.
    if (buffer_count + 2 > buffers.size() || (buffer_count > 0 && !entry.frame.descriptors.empty())) break;
    for (const ByteSpan bytes :
         {ByteSpan(std::as_bytes(std::span(&entry.header, 1))), entry.frame.get_payload()}) {
      const size_t skipped_bytes = std::min(offset_bytes, bytes.size());
      offset_bytes -= skipped_bytes;
      if (skipped_bytes == bytes.size()) continue;
      buffers[buffer_count++] = {const_cast<std::byte*>(bytes.data()) + skipped_bytes,
                                 bytes.size() - skipped_bytes};
    }
  }
  return buffer_count;
}

void SendQueue::remove_bytes(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  front_offset_bytes_ += size_bytes;
  while (!entries_.empty() && front_offset_bytes_ >= sizeof(Entry::header) + entries_.front().header) {
    front_offset_bytes_ -= sizeof(Entry::header) + entries_.front().header;
    entries_.pop_front();
  }
}

}  // namespace lockstep
