// A gang like a difference-map solver: much state in each rank, and an all-to-all in each round.
#pragma once

#include "lockstep/gang.h"

namespace lockstep::recovery_benchmark {

struct GangOptions {
  uint64_t state_size_bytes = 50'000'000;    ///< Of each rank.
  uint64_t exchange_size_bytes = 5'000'000;  ///< What each rank sends in a round.
  uint32_t pass_count = 8;                   ///< Over the state, in each round.
  uint64_t round_count = 300;
  uint64_t checkpoint_interval = 20;  ///< 0 saves none.
};

/// Rank 0 writes one for each round that the output includes.
struct RoundRecord {
  uint64_t round = 0;
  uint64_t attempt_number = 0;
  double start_time = 0;  ///< Unix times.
  double end_time = 0;
  double save_seconds = 0;     ///< In the preceding save_checkpoint.
  double restore_seconds = 0;  ///< Of the slowest rank, before an attempt's first round.
  uint64_t checksum = 0;       ///< Of all ranks' state, after the last round.
};

/// The stage's parameters are GangOptions.
Status run_large_state_gang(Gang& gang);

}  // namespace lockstep::recovery_benchmark
