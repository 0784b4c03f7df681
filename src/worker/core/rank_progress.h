#pragma once

#include "worker/core/gang_host.h"
#include "worker/core/key_value_exchange.h"
#include "worker/core/stall_diagnosis.h"
#include "worker/core/vote_collector.h"

namespace lockstep {

/// Finds the ranks of one node that have made no progress since the previous tick.
class RankProgress {
 public:
  /// The arguments outlive this object.
  RankProgress(const GangTopology& topology, const KeyValueExchange& exchange, const VoteCollector& votes)
      : topology_(topology), exchange_(exchange), votes_(votes), ranks_(topology.local_rank_count()) {}

  void record_checkpoint(uint32_t local_rank) { ++ranks_[local_rank].checkpoint_count; }
  void record_finish(uint32_t local_rank) {
    ranks_[local_rank].has_finished = true;
    ranks_[local_rank].last_transfer_time = last_tick_time_;
  }
  bool has_finished(uint32_t local_rank) const { return ranks_[local_rank].has_finished; }
  bool has_pending_checkpoint(uint32_t local_rank) const {
    return ranks_[local_rank].checkpoint_count > votes_.get_acknowledged_count();
  }

  /// Call in every tick after the start fence.
  StallReport collect_stalls(const GangHost& host, Duration active_time);

 private:
  struct Rank {
    uint64_t event_count = 0;
    Duration last_event_time{};
    uint64_t checkpoint_count = 0;
    bool has_finished = false;
    Duration last_transfer_time{};     ///< Of a finished rank's messages.
    Duration user_code_duration{};     ///< Since the last event, without the waits for a CPU.
    std::optional<Duration> cpu_time;  ///< At the previous tick, if the rank was in its own code.
  };

  static void measure_user_code(Rank& rank, const RankActivity& activity, Duration tick_duration);
  proto::RankState get_rank_state(const GangHost& host, uint32_t local_rank) const;

  const GangTopology& topology_;
  const KeyValueExchange& exchange_;
  const VoteCollector& votes_;
  std::vector<Rank> ranks_;
  Duration last_tick_time_{};
};

}  // namespace lockstep
