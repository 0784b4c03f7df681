#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "common/active_clock.h"
#include "common/identifiers.h"
#include "health/timeouts.h"
#include "proto/health.pb.h"

namespace lockstep {

struct WatchOptions {
  /// The peer gets a probe only every kBackgroundProbeInterval.
  bool is_background = false;
  /// Added to the link timeout of a peer that has not answered lately, because some networks take seconds to
  /// set up many paths at once. From kBackgroundProbeInterval on, the worker timeout does not apply to it.
  Duration first_contact_delay = kBackgroundProbeInterval;
};

/// Knows which workers this process reaches (docs/failure-detection.md). It probes a silent peer with
/// datagrams, and asks other workers, the witnesses, to probe it too. It performs no I/O and sends nothing
/// while no peer is watched. Thread-safe.
class LinkMonitor {
 public:
  /// Sends to the gang port. It is called only inside handle_tick, and must not call the monitor.
  using DatagramSender = std::function<void(const proto::WorkerAddress&, const proto::Datagram&)>;

  /// A client has `worker_id` 0. `seed` is random for each process.
  LinkMonitor(WorkerId worker_id, uint64_t seed, DatagramSender send_datagram, TimePoint now);

  void set_timeouts(const HealthTimeouts& timeouts);
  HealthTimeouts get_timeouts() const;

  /// Returns the state of a peer that the caller has needed for `wait_duration`. Call it at least every
  /// kHeartbeatInterval during that time. A peer that failed earlier is only silent until `wait_duration`
  /// reaches the suspicion timeout, because it may have recovered.
  proto::LinkState watch_peer(const proto::WorkerAddress& address, Duration wait_duration,
                              const WatchOptions& options = {});
  /// Starts no probe. An unknown peer is reachable.
  proto::LinkState get_state(WorkerId peer_id) const;
  /// Returns zero if no probe has been answered.
  Duration get_round_trip_time(WorkerId peer_id) const;
  /// Says which end of an unreachable link is probably at fault.
  proto::AbortCause describe_failure(WorkerId peer_id) const;

  /// Bytes that the peer's worker process has sent have arrived on any connection. TCP acknowledgements do
  /// not qualify, because the kernel of a paused worker sends them too.
  void record_message(WorkerId peer_id);
  /// These two add to the next report. They ignore a peer that was neither watched nor tested.
  void record_packets(WorkerId peer_id, uint32_t packet_count, uint32_t lost_packet_count);
  void record_delivery_rate(WorkerId peer_id, double bytes_per_second);
  /// Healthy workers are late. For a while, only the link timeout applies.
  void record_overload();
  /// Makes a worker known without watching it, so that it can be a witness.
  void add_peer(const proto::WorkerAddress& address);
  /// Sends up to `probe_count` probes, one per round trip, and lists the link in each report for `duration`.
  void test_link(const proto::WorkerAddress& address, uint32_t probe_count, Duration duration);

  /// `counter` returns the bytes that this machine has received, modulo 2^32. It lets peers distinguish a
  /// cut of this worker's inbound link from a queue.
  void set_receive_counter(std::function<uint32_t()> counter);

  /// Call every kProbeInterval, or every kHeartbeatInterval while is_idle().
  void handle_tick(TimePoint now);
  bool is_idle() const;
  /// Returns the datagram to send to the source address, if any.
  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram, TimePoint now);
  /// Returns the evidence since the previous call.
  proto::HealthReport take_report();

 private:
  /// The time from the first unanswered probe to the next answer or message.
  struct Wait {
    Duration start_time{};
    bool is_first_contact = false;
    std::map<WorkerId, std::optional<proto::Datagram::IndirectAnswer>> witness_answers;
  };

  /// All times are active times.
  struct Link {
    /// With the time of their last use. Callers disagree for a while after the peer has changed its port.
    std::vector<std::pair<proto::WorkerAddress, Duration>> addresses;
    Duration watch_end_time{};
    Duration foreground_end_time{};
    Duration first_contact_delay = kBackgroundProbeInterval;
    Duration test_end_time{};
    uint32_t requested_probe_count = 0;  ///< By the test.
    bool is_probe_requested = false;     ///< By a worker for which this one is a witness.

    std::optional<Duration> last_answer_time;
    std::optional<Duration> last_receive_time;  ///< Also of the probes of a peer that may be receiving late.
    std::optional<Duration> last_fast_answer_time;  ///< To a probe. Messages arrive steadily at any delay.
    Duration last_probe_time{};
    std::map<uint64_t, TimePoint> unanswered_probes;
    uint64_t first_counted_probe_id = 0;  ///< Earlier probes may have been lost in a cut.
    std::optional<Wait> wait;

    proto::LinkReport report;
    bool has_new_evidence = false;

    void count_packets(uint32_t packet_count, uint32_t lost_packet_count);
  };

  Link& add_link(const proto::WorkerAddress& address);
  Link* find_link(WorkerId peer_id);
  /// An absent `start_time` is infinitely long ago.
  bool has_elapsed(std::optional<Duration> start_time, Duration duration) const;
  bool is_overloaded() const;
  /// Returns what the witnesses' answers show, unless a delay could explain them. Requires `link.wait`.
  std::optional<proto::AbortCause::Kind> evaluate_witnesses(const Link& link) const;
  proto::LinkState compute_state(const Link& link) const;
  void sample_inbound_link();
  bool needs_probe(const Link& link) const;
  void probe_link(WorkerId peer_id, Link& link, TimePoint now);
  void select_witnesses(WorkerId peer_id, Wait& wait) const;
  proto::Datagram make_datagram() const;
  proto::Datagram make_probe(Link& link, TimePoint now);
  void record_answer(Link& link);
  bool record_probe_answer(Link& link, uint64_t probe_id, TimePoint now);
  proto::Datagram answer_indirect_probe(const proto::WorkerAddress& target);

  const WorkerId worker_id_;
  const DatagramSender send_datagram_;
  mutable std::mutex mutex_;
  HealthTimeouts timeouts_;
  ActiveClock clock_;
  uint64_t next_probe_id_;
  std::map<WorkerId, Link> links_;
  std::optional<Duration> overload_time_;
  Duration unreported_pause_{};
  std::function<uint32_t()> receive_counter_;
  std::optional<uint32_t> received_size_bytes_;
  bool has_idle_inbound_link_ = false;
};

}  // namespace lockstep
