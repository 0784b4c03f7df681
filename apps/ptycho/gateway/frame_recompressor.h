// Spends idle CPU time on smaller stored frames, because disks limit the ingest rate
// (journal/decisions/frame-compression.md).
#pragma once

#include <vector>

#include "ptycho/formats/frame.h"

namespace lockstep::ptycho {

/// Not thread-safe.
class FrameRecompressor {
 public:
  /// Replaces `record`, a result of encode_stored_frame, with a smaller one of the same pixels, if it finds
  /// one.
  void recompress_record(std::string& record);

 private:
  /// Converts a detector's encoding to kSparse, or kSparse to kSparseZstd. Returns whether `record` has
  /// shrunk.
  bool apply_next_encoding(std::string& record);

  uint32_t remaining_skip_count_ = 0;
  std::vector<std::byte> pixel_buffer_;
  std::string zstd_buffer_;
  std::string candidate_record_;
};

}  // namespace lockstep::ptycho
