// Times and checks collectives of float32 values, in the same way for Lockstep and for its peers.
#pragma once

#include <functional>

#include "lockstep/collectives.h"

namespace lockstep::collective_benchmark {

/// A collectives library, as one rank uses it.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual uint32_t rank() const = 0;
  virtual uint32_t rank_count() const = 0;
  /// Returns heap memory by default. `is_equal_on_all_ranks` marks an output that ranks may share.
  virtual Result<SharedBuffer> allocate_buffer(size_t size_bytes, bool is_equal_on_all_ranks);
  virtual Status run_collective(const Collective& collective) = 0;
};

/// Receives one JSON object with `operation`, `size_bytes`, `rank_count`, `median_seconds`,
/// `maximum_seconds` and `first_seconds`, the time of the untimed first call.
using ReportWriter = std::function<Status(const std::string& report)>;

std::vector<std::string> list_operation_names();

/// Runs the cases of `plan`, which has the form "REPEAT_COUNT OPERATION SIZE_BYTES [OPERATION
/// SIZE_BYTES]...". SIZE_BYTES is the larger of a rank's two buffers, raised if needed to one element per
/// block. A sample is the slowest rank's mean over about 10 ms of calls on new values, and its result is
/// checked on every rank. Only rank 0 calls `write_report`.
Status run_plan(Backend& backend, std::string_view plan, const ReportWriter& write_report);

/// The main function of a peer's rank, whose only argument is a plan. Returns the exit status.
int run_peer(Backend& backend, std::span<char* const> arguments);

}  // namespace lockstep::collective_benchmark
