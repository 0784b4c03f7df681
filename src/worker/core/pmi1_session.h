#pragma once

#include <functional>
#include <map>

#include "worker/core/key_value_exchange.h"

namespace lockstep {

/// Returns the value of the key PMI_process_mapping, such as "(vector,(0,400,8))".
std::string make_process_mapping(const GangTopology& topology);

/// The server's end of one rank's PMI-1 connection, as specified in Flux RFC 13. It performs no I/O.
class Pmi1Session {
 public:
  /// Answers `barrier_in` when the fence has completed.
  static constexpr std::string_view kBarrierReply = "cmd=barrier_out rc=0\n";
  static constexpr size_t kMaximumRequestSizeBytes = 4096;

  struct Options {
    std::string namespace_name;
    uint32_t rank_count = 0;
    std::string process_mapping;
    std::function<std::optional<std::string_view>(std::string_view key)> find_value;
  };

  /// Has a `reply`, or the entries with which the rank enters a fence.
  struct Response {
    std::string reply;
    std::optional<KeyValues> fence_entries;
    /// The fence follows MPICH's exchange of addresses and publishes nothing, like that of MPI_Finalize.
    bool is_final_barrier = false;
  };

  explicit Pmi1Session(Options options) : options_(std::move(options)) {}

  /// `line` has no newline. An error, which includes the rank's `abort`, must end the attempt.
  Result<Response> handle_request(std::string_view line);
  /// Whether the rank has sent `init`, and no `finalize` since.
  bool is_initialized() const { return is_initialized_; }

 private:
  using Fields = std::map<std::string_view, std::string_view>;

  Result<Response> handle_put(Fields& fields);
  Response handle_get(std::string_view key) const;

  Options options_;
  bool is_initialized_ = false;
  bool has_exchanged_addresses_ = false;
  KeyValues unpublished_entries_;
  size_t unpublished_size_bytes_ = 0;
};

}  // namespace lockstep
