// The one copy of the runtime that holds the rank's handle, when several libraries of a process use it.
#include "lockstep/rank.h"

#include <sched.h>

#include <cstring>

#include "common/runtime_protocol.h"
#include "lockstep/collectives.h"
#include "runtime/plain_rank.h"

struct LockstepGroup {
  lockstep::Communicator* communicator = nullptr;
  std::unique_ptr<lockstep::Communicator> subgroup;
};

namespace lockstep {
namespace {

static_assert(LOCKSTEP_ALLGATHER == static_cast<int>(CollectiveKind::kAllgather) &&
              LOCKSTEP_ALL_TO_ALL == static_cast<int>(CollectiveKind::kAllToAll) &&
              LOCKSTEP_BFLOAT16 == static_cast<int>(DataType::kBfloat16) &&
              LOCKSTEP_BITWISE_XOR == static_cast<int>(Reduction::kBitwiseXor));

constexpr uint32_t kHandshakeTag = UINT32_MAX;
/// After this many polls without work, a rank yields its core, which the awaited rank may need.
constexpr uint32_t kBusyPollCount = 16;
/// A longer call of advance_requests has moved data.
constexpr Duration kMaximumIdleCallDuration = std::chrono::microseconds(5);

struct SharedRank {
  std::unique_ptr<RankHandle> handle;
  LockstepGroup gang;
  uint32_t open_count = 0;
  std::string error;
};

/// It is never destroyed, because exit handlers may use it.
SharedRank& get_shared_rank() {
  static SharedRank& rank = *new SharedRank;
  return rank;
}

int report_status(const Status& status) {
  if (!status.ok()) get_shared_rank().error = status.message();
  return status.ok() ? 0 : 1;
}

Result<Gang*> find_gang() {
  SharedRank& rank = get_shared_rank();
  if (rank.open_count > 0) return &rank.handle->gang();
  return make_error(ErrorCode::kFailedPrecondition, "the rank is not open; call lockstep_open_rank first");
}

Status open_shared_rank() {
  SharedRank& rank = get_shared_rank();
  if (rank.open_count == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(rank.handle, open_plain_rank());
    rank.gang.communicator = &rank.handle->gang().communicator();
  }
  ++rank.open_count;
  return {};
}

Status close_shared_rank(const Status& outcome) {
  LOCKSTEP_RETURN_IF_ERROR(find_gang().status());
  SharedRank& rank = get_shared_rank();
  rank.open_count = outcome.ok() ? rank.open_count - 1 : 0;
  return rank.open_count > 0 ? Status() : rank.handle->close(outcome);
}

class SharedRankHandle final : public RankHandle {
 public:
  Gang& gang() override { return get_shared_rank().handle->gang(); }
  Status close(const Status& outcome) override { return close_shared_rank(outcome); }
};

/// Runs `collectives` concurrently in this thread, and calls `poll` while they wait.
Status run_with_polling(Communicator& communicator, std::span<const Collective> collectives,
                        LockstepPollFunction poll) {
  communicator.set_background_progress(false);
  std::vector<Request> requests;
  for (const Collective& collective : collectives) requests.push_back(communicator.start(collective));
  for (uint64_t idle_poll_count = 0;; ++idle_poll_count) {
    const TimePoint start_time = Clock::now();
    communicator.advance_requests();
    if (Clock::now() - start_time > kMaximumIdleCallDuration) idle_poll_count = 0;
    if (std::ranges::all_of(requests, &Request::is_complete)) break;
    poll();
    if (idle_poll_count >= kBusyPollCount) sched_yield();
  }
  communicator.set_background_progress(true);
  for (Request& request : requests) LOCKSTEP_RETURN_IF_ERROR(request.wait());
  return {};
}

/// A dissemination barrier of `ranks`. Afterwards none of them needs another's `poll` to reach the next call.
Status wait_for_members(Communicator& gang, std::span<const uint32_t> ranks, LockstepPollFunction poll) {
  const size_t index = std::ranges::find(ranks, gang.rank()) - ranks.begin();
  for (size_t distance = 1; index < ranks.size() && distance < ranks.size(); distance *= 2) {
    const uint32_t next_rank = ranks[(index + distance) % ranks.size()];
    const uint32_t previous_rank = ranks[(index + ranks.size() - distance) % ranks.size()];
    const Collective transfers[] = {
        {.kind = CollectiveKind::kReceive, .peer = previous_rank, .tag = kHandshakeTag},
        {.kind = CollectiveKind::kSend, .peer = next_rank, .tag = kHandshakeTag}};
    LOCKSTEP_RETURN_IF_ERROR(run_with_polling(gang, transfers, poll));
  }
  return {};
}

Status create_group(std::span<const uint32_t> ranks, LockstepPollFunction poll, LockstepGroup** group) {
  LOCKSTEP_ASSIGN_OR_RETURN(Gang* const gang, find_gang());
  if (poll != nullptr) LOCKSTEP_RETURN_IF_ERROR(wait_for_members(gang->communicator(), ranks, poll));
  LOCKSTEP_ASSIGN_OR_RETURN(std::unique_ptr<Communicator> subgroup, gang->communicator().create_group(ranks));
  Communicator* const communicator = subgroup.get();
  *group = new LockstepGroup{communicator, std::move(subgroup)};
  return {};
}

Status run_collective(Communicator& communicator, const LockstepCollective& arguments,
                      LockstepPollFunction poll) {
  LOCKSTEP_RETURN_IF_ERROR(find_gang().status());
  const Collective collective{
      .kind = static_cast<CollectiveKind>(arguments.kind),
      .input = {static_cast<const std::byte*>(arguments.input), arguments.input_size_bytes},
      .output = {static_cast<std::byte*>(arguments.output), arguments.output_size_bytes},
      .type = static_cast<DataType>(arguments.type),
      .reduction = static_cast<Reduction>(arguments.reduction),
      .root = arguments.root};
  if (poll == nullptr) return communicator.run(collective);
  const TimelineSpan span(communicator, "polled_collective");
  return run_with_polling(communicator, {&collective, 1}, poll);
}

Status save_checkpoint(uint64_t round, const LockstepState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(Gang* const gang, find_gang());
  return gang->save_checkpoint(
      round, {.shared_state = {static_cast<const std::byte*>(state.shared), state.shared_size_bytes},
              .rank_state = {static_cast<const std::byte*>(state.own), state.own_size_bytes}});
}

Status restore_checkpoint(uint64_t& round, const LockstepState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(Gang* const gang, find_gang());
  round = gang->restored_round();
  if (round == 0) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string shared, gang->restore_shared_state());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string own, gang->restore_rank_state());
  if (shared.size() != state.shared_size_bytes || own.size() != state.own_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shared_size_bytes is {} and own_size_bytes {}, but the checkpoint has {} and {}",
                      state.shared_size_bytes, state.own_size_bytes, shared.size(), own.size());
  }
  std::ranges::copy(shared, static_cast<char*>(state.shared));
  std::ranges::copy(own, static_cast<char*>(state.own));
  return {};
}

}  // namespace
}  // namespace lockstep

using lockstep::ErrorCode;
using lockstep::report_status;

int lockstep_open_rank(LockstepGroup** gang) {
  *gang = &lockstep::get_shared_rank().gang;
  return report_status(lockstep::open_shared_rank());
}

int lockstep_close_rank(const char* failure) {
  return report_status(lockstep::close_shared_rank(
      failure == nullptr ? lockstep::Status() : lockstep::Status(ErrorCode::kInternal, failure)));
}

const char* lockstep_get_error() { return lockstep::get_shared_rank().error.c_str(); }

uint32_t lockstep_get_rank(const LockstepGroup* group) { return group->communicator->rank(); }
uint32_t lockstep_get_rank_count(const LockstepGroup* group) { return group->communicator->rank_count(); }
uint32_t lockstep_get_node_count(const LockstepGroup* group) { return group->communicator->node_count(); }

int lockstep_create_group(const uint32_t* ranks, uint32_t rank_count, LockstepPollFunction poll,
                          LockstepGroup** group) {
  return report_status(lockstep::create_group({ranks, rank_count}, poll, group));
}

void lockstep_destroy_group(LockstepGroup* group) {
  if (group != nullptr && group->subgroup) delete group;
}

int lockstep_run_collective(LockstepGroup* group, const LockstepCollective* collective,
                            LockstepPollFunction poll) {
  return report_status(lockstep::run_collective(*group->communicator, *collective, poll));
}

int lockstep_save_checkpoint(uint64_t round, const LockstepState* state) {
  return report_status(lockstep::save_checkpoint(round, *state));
}

int lockstep_restore_checkpoint(uint64_t* round, const LockstepState* state) {
  return report_status(lockstep::restore_checkpoint(*round, *state));
}

void* lockstep_create_cpp_handle(uint32_t protocol_version) {
  const lockstep::Status status =
      protocol_version == lockstep::kRuntimeProtocolVersion
          ? lockstep::open_shared_rank()
          : lockstep::make_error(
                ErrorCode::kFailedPrecondition,
                "the program has runtime protocol version {}, but liblockstep_rank.so has {}",
                protocol_version, lockstep::kRuntimeProtocolVersion);
  return report_status(status) == 0 ? static_cast<lockstep::RankHandle*>(new lockstep::SharedRankHandle)
                                    : nullptr;
}
