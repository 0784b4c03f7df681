// A gateway's answers to ControllerRecord::query_number.
#pragma once

#include "ptycho/control/part_table.h"

namespace lockstep::ptycho {

class QueryResponder {
 public:
  /// Returns the latest query that `report` answers. `query_number` is the controller's current one.
  uint64_t answer_query(const GatewayReport& report, uint64_t query_number, double now) {
    if (query_number > answered_number_) read_times_.try_emplace(query_number, now);
    while (!read_times_.empty() &&
           (!report.is_capturing ||
            report.frames.indexed_until_time >= read_times_.begin()->second + kTransitSeconds)) {
      answered_number_ = read_times_.extract(read_times_.begin()).key();
    }
    return answered_number_;
  }

 private:
  std::map<uint64_t, double> read_times_;  ///< Of each unanswered query.
  uint64_t answered_number_ = 0;
};

}  // namespace lockstep::ptycho
