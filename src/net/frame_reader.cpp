#include "net/frame_reader.h"

#include <array>
#include <cstring>

namespace lockstep {
namespace {

constexpr size_t kReadAheadSizeBytes = size_t{16} << 10;
constexpr size_t kMaximumBytesPerTurn = size_t{4} << 20;

}  // namespace

Result<std::optional<Frame>> FrameReader::read_frame(ByteStream& stream) {
  size_t total_bytes = 0;
  while (!missing_bytes_.empty()) {
    if (total_bytes >= kMaximumBytesPerTurn) return std::nullopt;
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes, fill_missing_bytes(stream));
    if (size_bytes == 0) return std::nullopt;
    if (frame_.descriptors.size() > kMaximumDescriptorsPerFrame) {
      return make_error(ErrorCode::kResourceExhausted, "a frame has more than {} descriptors",
                        kMaximumDescriptorsPerFrame);
    }
    total_bytes += size_bytes;
    missing_bytes_ = missing_bytes_.subspan(size_bytes);
    if (missing_bytes_.empty() && !is_reading_payload_) LOCKSTEP_RETURN_IF_ERROR(start_payload());
  }
  is_reading_payload_ = false;
  missing_bytes_ = get_header_bytes();
  return std::exchange(frame_, {});
}

Result<size_t> FrameReader::fill_missing_bytes(ByteStream& stream) {
  if (unparsed_bytes_.empty()) {
    if (!reads_ahead_ || missing_bytes_.size() >= kReadAheadSizeBytes) {
      return stream.read(missing_bytes_, frame_.descriptors);
    }
    std::array<std::byte, kReadAheadSizeBytes> buffer;
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t read_bytes, stream.read(buffer, frame_.descriptors));
    if (read_bytes == 0) return size_t{0};
    read_ahead_buffer_.assign(buffer.begin(), buffer.begin() + read_bytes);
    unparsed_bytes_ = read_ahead_buffer_;
  }
  const size_t size_bytes = std::min(missing_bytes_.size(), unparsed_bytes_.size());
  std::memcpy(missing_bytes_.data(), unparsed_bytes_.data(), size_bytes);
  unparsed_bytes_ = unparsed_bytes_.subspan(size_bytes);
  if (unparsed_bytes_.empty()) read_ahead_buffer_ = std::vector<std::byte>();
  return size_bytes;
}

Status FrameReader::start_payload() {
  if (const auto destination = std::exchange(next_destination_, std::nullopt)) {
    if (header_ != destination->size()) {
      return make_error(ErrorCode::kInvalidArgument, "a frame has {} bytes, but {} were expected", header_,
                        destination->size());
    }
    missing_bytes_ = *destination;
  } else {
    if (header_ > maximum_frame_size_bytes_) {
      return make_error(ErrorCode::kResourceExhausted, "a frame of {} bytes exceeds the limit of {} bytes",
                        header_, maximum_frame_size_bytes_);
    }
    frame_.bytes.resize(header_);
    missing_bytes_ = std::as_writable_bytes(std::span(frame_.bytes));
  }
  is_reading_payload_ = true;
  return {};
}

}  // namespace lockstep
