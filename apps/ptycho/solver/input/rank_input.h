// The records of the solver's input that one rank screens.
#pragma once

#include <unordered_map>

#include "ptycho/records/input_records.h"
#include "ptycho/records/output_records.h"
#include "ptycho/solver/screening/frame_digest.h"

namespace lockstep::ptycho {

struct OwnedInputRecord {
  std::vector<std::byte> bytes;
  InputRecord view;                   ///< Into `bytes`. It stays valid when the record is moved.
  double intensity = 0;               ///< The sum of the valid pixels, which screen_input sets.
  std::optional<FrameDigest> digest;  ///< Saves screen_input the decoding.
};

struct RankInput {
  std::vector<OwnedInputRecord> frames;  ///< Without duplicates, also across ranks.
  std::vector<RejectedFrame> rejected_frames;
  uint64_t duplicate_count = 0;
  bool has_intensity_frames = false;    ///< Whether any frame was a kIntensityFrame before the screening.
  std::optional<Position> beam_center;  ///< Set on the rank that read the beam centre record.
};

/// Collects records in any order. All copies of a frame must reach the same builder.
class RankInputBuilder {
 public:
  /// Copies `record`, and returns whether it is a new frame. Returns kInvalidArgument if a different frame
  /// has its index.
  Result<bool> add_record(ByteSpan record);

  const RankInput& get_input() const { return input_; }
  RankInput take_input() { return std::move(input_); }

 private:
  RankInput input_;
  std::unordered_map<uint64_t, size_t> indices_;  ///< In `input_.frames`, by frame index.
};

}  // namespace lockstep::ptycho
