#pragma once

#include <map>
#include <optional>
#include <vector>

#include "proto/health.pb.h"

namespace lockstep {

/// Measures the packet loss of links with numbered probes (docs/worker-health.md). Performs no I/O.
/// Each answer releases the next probe, so the probes fill no queue.
class LossMeter {
 public:
  /// Replaces the running measurement.
  void start_measurement(const std::vector<proto::WorkerAddress>& peers);
  /// Returns one probe for each unfinished link, in case its previous probe was lost.
  std::vector<proto::Datagram::Probe> handle_tick();
  /// Returns the next probe for the source of `answer`, if any.
  std::optional<proto::Datagram::Probe> handle_answer(const proto::Datagram::Probe& answer);
  /// Adds the counts since the previous call to `report`.
  void move_counts(proto::HealthReport& report);

 private:
  struct Link {
    proto::Datagram::Probe latest_probe;
    uint32_t answered_sequence_number = 0;  ///< The highest.
    uint32_t packet_count = 0;
    uint32_t lost_packet_count = 0;
  };

  std::optional<proto::Datagram::Probe> make_next_probe(Link& link) const;

  uint64_t measurement_id_ = 0;
  std::map<uint32_t, Link> links_;  ///< By worker_id.
};

}  // namespace lockstep
