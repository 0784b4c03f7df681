// Compares the holders of one read, to decide when a block should move to a faster one.
#pragma once

#include <map>

#include "lockstep/types.h"

namespace lockstep::storage {

/// All decisions are relative to other holders, so a read whose holders are equally slow stays with them.
class HolderProgress {
 public:
  enum class Action {
    kKeep,
    kMeasure,  ///< Read a sample from the other holder, whose speed is unknown.
    kMove,
  };

  /// Records an interval in which each of the listed holders had requests, and still owes that many bytes.
  void record_interval(Duration duration, const std::map<uint32_t, uint64_t>& backlog_bytes);
  void record_response(uint32_t holder_id, size_t size_bytes);

  /// Whether the holder will need long, and is much slower than the best one or has nothing to compare with.
  /// `local_worker_id` needs no network, and is no reference.
  bool is_lagging(uint32_t holder_id, uint32_t local_worker_id) const;
  /// Decides on a block of which `size_bytes` remain, and that has moved `move_count` times.
  Action select_action(uint32_t holder_id, uint32_t other_holder_id, uint64_t size_bytes, int move_count);

 private:
  struct Holder {
    uint64_t received_bytes = 0;
    uint64_t backlog_bytes = 0;
    Duration busy_duration{};
    Duration response_wait{};

    double get_bytes_per_second() const;
    double estimate_remaining_seconds() const;
  };

  std::map<uint32_t, Holder> holders_;
};

}  // namespace lockstep::storage
