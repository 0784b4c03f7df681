// The detector of a benchmark: processes that each send a share of the frames from one socket.
#pragma once

#include "ptycho/detector/detector_socket.h"
#include "scan/workload.h"

namespace lockstep::ptycho {

/// Trivially copyable.
struct SentScan {
  SendReport report;
  uint64_t checksum = 0;  ///< Of pregenerate_frames.
};

/// Returns the detector socket of the sender with `sender_index`, which listens for triggers on the next
/// port.
std::string get_sender_address(std::string_view host, uint32_t sender_index);

/// Sends its share of the scans that each trigger describes, until an interruption. It generates the frames
/// of `workload` in advance, and binds the interface `host`.
Status run_sender(const Workload& workload, std::string_view host, uint32_t sender_index,
                  uint32_t sender_count);

/// Child processes that call run_sender on a loopback address of their own.
class LocalSenders {
 public:
  /// Call it while the process has one thread.
  static Result<std::unique_ptr<LocalSenders>> start(const Workload& workload, uint32_t sender_count);
  ~LocalSenders();

  std::vector<std::string> get_hosts() const { return {pids_.size(), host_}; }

 private:
  std::string host_;
  std::vector<int> pids_;
};

/// Returns once the sender on each of `hosts` has generated its frames and has `receiver_count` receivers.
Status arm_senders(const std::vector<std::string>& hosts, const Workload& workload, uint32_t receiver_count);

/// Starts the schedule at the Unix time `start_time`. Returns the senders' totals for each scan at its end.
Result<std::vector<SentScan>> trigger_senders(const std::vector<std::string>& hosts, const Workload& workload,
                                              double start_time);

}  // namespace lockstep::ptycho
