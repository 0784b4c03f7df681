#include "ptycho/gateway/frame_recompressor.h"

#include "ptycho/stages/scan_records.h"

namespace lockstep::ptycho {
namespace {

/// Smaller frames would have to arrive at several kHz to saturate a disk.
constexpr size_t kMinimumRecordSizeBytes = size_t{24} << 10;
/// After a frame that did not shrink, this many are not tried.
constexpr uint32_t kSkipCount = 63;

}  // namespace

void FrameRecompressor::recompress_record(std::string& record) {
  if (record.size() < kMinimumRecordSizeBytes) return;
  if (remaining_skip_count_ > 0) {
    --remaining_skip_count_;
  } else if (!apply_next_encoding(record)) {
    remaining_skip_count_ = kSkipCount;
  } else if (record.size() >= kMinimumRecordSizeBytes) {
    apply_next_encoding(record);
  }
}

bool FrameRecompressor::apply_next_encoding(std::string& record) {
  Result<StoredFrame> stored = parse_stored_frame(to_bytes(record));
  if (!stored.ok()) return false;
  const Result<FrameView> frame = stored->frame.encoding == FrameEncoding::kSparse
                                      ? add_zstd_layer(stored->frame, zstd_buffer_)
                                      : decompress_frame(stored->frame, pixel_buffer_);
  if (!frame.ok()) return false;  // The filter rejects the frame as corrupt.
  stored->frame = *frame;
  encode_stored_frame(*stored, candidate_record_);
  if (candidate_record_.size() > record.size() - record.size() / 10) return false;
  record.swap(candidate_record_);
  return true;
}

}  // namespace lockstep::ptycho
