#include "large_state_gang.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "lockstep/collectives.h"
#include "utilities/unix_time.h"

namespace lockstep::recovery_benchmark {
namespace {

constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

/// It calls save_checkpoint itself, so that it also compiles with releases that lack iterate_rounds.
class LargeStateRank {
 public:
  LargeStateRank(Gang& gang, const GangOptions& options) : gang_(gang), options_(options) {
    const size_t element_count = options.exchange_size_bytes / sizeof(uint64_t);
    received_.resize(element_count - element_count % gang.rank_count());
  }

  Status run_rounds() {
    RoundRecord record{.attempt_number = gang_.attempt_number()};
    LOCKSTEP_ASSIGN_OR_RETURN(record.restore_seconds, load_state());
    for (record.round = gang_.restored_round() + 1; record.round <= options_.round_count; ++record.round) {
      record.start_time = get_unix_time();
      LOCKSTEP_RETURN_IF_ERROR(compute_round(record.round));
      record.end_time = get_unix_time();
      const bool is_last = record.round == options_.round_count;
      if (is_last) {
        record.checksum =
            std::accumulate(get_state().begin(), get_state().end(), uint64_t{0}) * (2 * gang_.rank() + 1);
        LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().allreduce(std::span(&record.checksum, 1)));
      }
      if (gang_.rank() == 0) LOCKSTEP_RETURN_IF_ERROR(gang_.write_record(encode_value(record)));
      record.restore_seconds = record.save_seconds = 0;
      if (is_last || options_.checkpoint_interval == 0 || record.round % options_.checkpoint_interval != 0)
        continue;
      LOCKSTEP_RETURN_IF_ERROR(gang_.save_checkpoint(record.round, {.rank_state = to_bytes(state_)}));
      record.save_seconds = get_unix_time() - record.end_time;
    }
    return {};
  }

 private:
  std::span<uint64_t> get_state() {
    return {reinterpret_cast<uint64_t*>(state_.data()), state_.size() / sizeof(uint64_t)};
  }

  /// Returns the seconds of the slowest rank.
  Result<double> load_state() {
    const double start_time = get_unix_time();
    if (gang_.restored_round() > 0) {
      LOCKSTEP_ASSIGN_OR_RETURN(state_, gang_.restore_rank_state());
    } else {
      state_.resize(options_.state_size_bytes);
      std::iota(get_state().begin(), get_state().end(), uint64_t{gang_.rank()} << 32);
    }
    double seconds = get_unix_time() - start_time;
    LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().allreduce(std::span(&seconds, 1), Reduction::kMaximum));
    return seconds;
  }

  Status compute_round(uint64_t round) {
    const std::span<uint64_t> state = get_state();
    for (uint32_t pass = 0; pass < options_.pass_count; ++pass) {
      for (uint64_t& element : state) element = std::rotl(element * kOddMultiplier, 29) + round;
    }
    if (received_.empty()) return {};
    const std::span slice =
        state.subspan(round % (state.size() / received_.size()) * received_.size(), received_.size());
    LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().all_to_all<uint64_t>(slice, received_));
    std::copy(received_.begin(), received_.end(), slice.begin());
    return {};
  }

  Gang& gang_;
  GangOptions options_;
  std::string state_;
  std::vector<uint64_t> received_;
};

}  // namespace

Status run_large_state_gang(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const GangOptions options,
                            decode_value<GangOptions>(to_bytes(gang.parameters())));
  return LargeStateRank(gang, options).run_rounds();
}

}  // namespace lockstep::recovery_benchmark
