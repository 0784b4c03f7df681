// Prepares the stored frames of a scan for a file, on several threads.
#pragma once

#include <unordered_map>

#include "lockstep/records.h"
#include "ptycho/formats/files/scan_writer.h"
#include "ptycho/stages/frame_cropper.h"

namespace lockstep::ptycho {

/// Passes the first copy of each frame to a sink, with the detector's shape. Not thread-safe.
class FrameCopier {
 public:
  /// With `compresses_frames`, the sink gets kBitshuffleLz4 frames that were checked to give the same pixels.
  explicit FrameCopier(bool compresses_frames) : compresses_frames_(compresses_frames) {}

  /// Omits a frame that is corrupt, that the sink refuses, or that differs from another with its index.
  Status copy_frames(RecordReader& reader, const FrameSink& add_frame);

  uint64_t get_frame_count() const { return pixel_hashes_.size(); }
  uint64_t get_omitted_count() const { return omitted_count_; }
  const Status& get_first_omission() const { return first_omission_; }

 private:
  /// The buffers are reused for later frames.
  struct Slot {
    std::string record;
    Status status;
    uint64_t frame_index = 0;
    uint64_t pixel_hash = 0;
    FrameView frame;
    std::vector<std::byte> pixels;
    std::string compressed_pixels;
  };

  struct ThreadBuffers {
    FrameCropper cropper;
    std::vector<std::byte> pixels;
    std::vector<std::byte> checked_pixels;
  };

  Status prepare_frame(Slot& slot, ThreadBuffers& buffers) const;
  Status copy_batch(size_t frame_count, const FrameSink& add_frame);
  Status copy_frame(const Slot& slot, const FrameSink& add_frame);

  const bool compresses_frames_;
  std::vector<Slot> slots_{1};
  std::vector<ThreadBuffers> thread_buffers_;
  std::unordered_map<uint64_t, uint64_t> pixel_hashes_;  ///< By frame index.
  uint64_t omitted_count_ = 0;
  Status first_omission_;
};

}  // namespace lockstep::ptycho
