// Counts the workers that a standby would have as the leader (docs/formats/election.md). Performs no I/O.
#pragma once

#include <map>
#include <optional>

#include "lockstep/types.h"
#include "proto/health.pb.h"

namespace lockstep::coordinator {

/// A worker counts only if it answers a probe, because one that receives nothing is of no use to any leader.
class WorkerReachability {
 public:
  /// Returns the probe to send back to a worker that no leader answers.
  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram, TimePoint now);
  /// Returns a probe for the worker, unless it has just answered one.
  std::optional<proto::Datagram> make_probe(uint32_t worker_id, TimePoint now) const;
  /// Records that this coordinator has given up the leadership with `live_worker_count` workers.
  void record_resignation(uint32_t live_worker_count, TimePoint now);

  /// Counts the workers that answer this standby, and that no leader has answered for a second.
  uint32_t count_cut_off_workers(TimePoint now) const;
  /// Returns 0 without such a worker.
  uint32_t count_reachable_workers(TimePoint now) const;

 private:
  struct Worker {
    TimePoint answer_time = TimePoint::min();
    /// The first and the latest of the consecutive LeaderProbes with is_cut_off.
    TimePoint first_cut_off_time = TimePoint::min();
    TimePoint last_cut_off_time = TimePoint::min();
  };

  std::map<uint32_t, Worker> workers_;
  uint32_t resignation_worker_count_ = 0;
  TimePoint resignation_time_ = TimePoint::min();
};

/// Decides on the leader whether a standby reaches more workers because of a partition. An idle standby also
/// reaches more than an overloaded leader does, but would be as overloaded in its place.
class StandbyComparison {
 public:
  struct WorkerCounts {
    uint32_t standby_count = 0;  ///< The best standby's count_reachable_workers.
    uint32_t live_count = 0;
    uint64_t return_count = 0;  ///< How often any worker has become live in this term.
  };

  /// Call every 500 ms. Returns whether the leader should resign.
  bool add_sample(const WorkerCounts& counts);

 private:
  uint32_t maximum_live_count_ = 0;  ///< Since the standby's count was last 0.
  WorkerCounts first_counts_;        ///< Of the consecutive samples that favour the standby.
  int sample_count_ = 0;
};

}  // namespace lockstep::coordinator
