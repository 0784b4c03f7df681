// Selects and reads one rank's part of the solver's input.
#pragma once

#include "lockstep/gang.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/output_records.h"

namespace lockstep::ptycho {

struct OwnedInputRecord {
  std::vector<std::byte> bytes;
  InputRecord view;           ///< Into `bytes`. It stays valid when the record is moved.
  uint64_t record_index = 0;  ///< In the order of all records of the input.
  double intensity = 0;       ///< The sum of the valid pixels, which screen_input sets.
};

struct RankInput {
  std::vector<OwnedInputRecord> frames;  ///< Without duplicates, also across ranks.
  std::vector<RejectedFrame> rejected_frames;
  uint64_t duplicate_count = 0;
  uint64_t total_record_count = 0;      ///< Of all ranks.
  std::optional<Position> beam_center;  ///< Set on the rank that read the beam centre record.
};

/// The records of input 0 are ordered by partition, frame index and content. Each node takes a range of them
/// in proportion to its ranks. One rank for each of its cores reads a part of that range, because reading and
/// screening have a fixed cost for each rank with frames.
Result<RankInput> read_rank_input(Gang& gang);

}  // namespace lockstep::ptycho
