#include "worker/core/stall_diagnosis.h"

#include <algorithm>
#include <map>

#include "worker/core/failure.h"

namespace lockstep {
namespace {

/// Bounds the ranks of one group that an error message names.
constexpr int kMaximumListedRankCount = 16;
/// A late receiver opens its TCP window, after which the messages of a finished rank continue in this time.
constexpr double kFinishedPeerTimeoutSeconds = 5;
/// A broadcast can complete before all ranks have entered it, so a different order need not be a deadlock.
constexpr double kNodeCallMismatchDelaySeconds = 2;

/// An operation that a group has entered, and that completes only when all ranks have entered it.
struct GangOperation {
  std::string description;
  uint64_t sequence_number = 0;
  uint64_t (*get_entered_count)(const proto::RankState&) = nullptr;
};

std::string describe_collective(const proto::CollectiveStatus& status, uint64_t sequence_number) {
  const auto call =
      std::ranges::find(status.recent_calls(), sequence_number, &proto::CollectiveCall::sequence_number);
  if (call == status.recent_calls().end()) return fmt::format("collective {}", sequence_number);
  return fmt::format("collective {}, {}", sequence_number, call->description());
}

std::vector<GangOperation> list_pending_operations(const proto::RankState& state) {
  std::vector<GangOperation> operations;
  const proto::CollectiveStatus& collectives = state.collectives();
  if (collectives.entered_count() > collectives.completed_count()) {
    const uint64_t sequence_number = collectives.completed_count() + 1;
    operations.push_back({describe_collective(collectives, sequence_number), sequence_number,
                          [](const proto::RankState& other) { return other.collectives().entered_count(); }});
  }
  if (state.is_in_fence()) {
    operations.push_back({fmt::format("fence {}", state.entered_fence_count()), state.entered_fence_count(),
                          [](const proto::RankState& other) { return other.entered_fence_count(); }});
  }
  if (state.has_pending_checkpoint()) {
    operations.push_back({fmt::format("checkpoint {}", state.checkpoint_count()), state.checkpoint_count(),
                          [](const proto::RankState& other) { return other.checkpoint_count(); }});
  }
  return operations;
}

/// Returns the union of the groups whose states satisfy `predicate`.
template <typename Predicate>
proto::StalledRanks select_ranks(const StallReport& report, Predicate predicate) {
  proto::StalledRanks selection;
  auto& ranks = *selection.mutable_ranks();
  for (const proto::StalledRanks& group : report) {
    if (!predicate(group.state())) continue;
    ranks.MergeFrom(group.ranks());
  }
  std::sort(ranks.begin(), ranks.end());
  return selection;
}

std::string describe_ranks(const proto::StalledRanks& group) {
  std::string text = group.ranks_size() == 1 ? "rank " : "ranks ";
  const int listed_count = std::min(group.ranks_size(), kMaximumListedRankCount);
  for (int index = 0; index < listed_count; ++index) {
    text += fmt::format("{}{}", index == 0 ? "" : ", ", group.ranks(index));
  }
  const int unlisted_count = group.ranks_size() - listed_count;
  return unlisted_count == 0 ? text : fmt::format("{} and {} more", text, unlisted_count);
}

std::optional<proto::Failure> find_mismatch(const StallReport& report) {
  struct Caller {
    const proto::StalledRanks* group;
    const proto::CollectiveCall* call;
  };
  std::map<uint64_t, std::vector<Caller>> callers_by_sequence_number;
  for (const proto::StalledRanks& group : report) {
    for (const proto::CollectiveCall& call : group.state().collectives().recent_calls()) {
      callers_by_sequence_number[call.sequence_number()].push_back({&group, &call});
    }
  }
  for (const auto& [sequence_number, callers] : callers_by_sequence_number) {
    const Caller majority =
        std::ranges::max(callers, {}, [](Caller caller) { return caller.group->ranks_size(); });
    for (const auto [group, call] : callers) {
      if (call->running_hash() == majority.call->running_hash()) continue;
      const std::string difference =
          call->description() == majority.call->description()
              ? fmt::format("{} and {} differ in this or an earlier collective", describe_ranks(*group),
                            describe_ranks(*majority.group))
              : fmt::format("{} called {}, but {} called {}", describe_ranks(*group), call->description(),
                            describe_ranks(*majority.group), majority.call->description());
      return make_user_failure(
          make_error(ErrorCode::kInvalidArgument, "collective mismatch in collective {}: {}", sequence_number,
                     difference),
          group->ranks(0));
    }
  }
  return std::nullopt;
}

std::optional<proto::Failure> find_missing_ranks(const StallReport& report, const proto::StalledRanks& group,
                                                 const GangOperation& operation, Duration timeout) {
  const auto is_missing = [&](const proto::RankState& state) {
    return operation.get_entered_count(state) < operation.sequence_number;
  };
  const proto::StalledRanks finished = select_ranks(
      report, [&](const proto::RankState& state) { return state.has_finished() && is_missing(state); });
  if (finished.ranks_size() > 0) {
    return make_user_failure(
        make_error(ErrorCode::kFailedPrecondition, "{} exited with status 0 while {} waited in {}",
                   describe_ranks(finished), describe_ranks(group), operation.description),
        finished.ranks(0));
  }
  if (group.stalled_seconds() < to_seconds(timeout)) return std::nullopt;
  const proto::StalledRanks missing = select_ranks(report, is_missing);
  if (missing.ranks_size() == 0) return std::nullopt;
  return make_user_failure(
      make_error(ErrorCode::kDeadlineExceeded, "collective timeout of {} s: {} did not enter {}",
                 to_seconds(timeout), describe_ranks(missing), operation.description),
      missing.ranks(0));
}

/// Returns the default state if `rank` is not stalled.
const proto::RankState& find_rank_state(const StallReport& report, uint32_t rank) {
  const auto group = std::ranges::find_if(report, [rank](const proto::StalledRanks& candidate) {
    return std::ranges::count(candidate.ranks(), rank) > 0;
  });
  return group == report.end() ? proto::RankState::default_instance() : group->state();
}

/// `group` waits in a node call. Its state and that of the awaited rank are from the same tick of one node.
std::optional<proto::Failure> find_node_call_mismatch(const StallReport& report,
                                                      const proto::StalledRanks& group) {
  const proto::CollectiveStatus& status = group.state().collectives();
  const proto::RankState& other = find_rank_state(report, status.awaited_rank());
  if (group.stalled_seconds() < kNodeCallMismatchDelaySeconds) return std::nullopt;
  if (other.has_finished()) {
    return make_user_failure(
        make_error(ErrorCode::kFailedPrecondition, "rank {} exited with status 0 while {} waited in {}",
                   status.awaited_rank(), describe_ranks(group), status.node_call()),
        status.awaited_rank());
  }
  const proto::CollectiveStatus& other_status = other.collectives();
  // While a message moves through shared memory, one of its two ranks is runnable.
  if (other_status.has_awaited_rank() && other_status.node_call().empty() &&
      std::ranges::count(group.ranks(), other_status.awaited_rank()) > 0 && !other_status.is_runnable() &&
      !status.is_runnable() && group.stalled_seconds() >= kFinishedPeerTimeoutSeconds) {
    return make_user_failure(
        make_error(ErrorCode::kFailedPrecondition,
                   "deadlock: rank {} called {}, but rank {} waited for it in a send or receive",
                   other_status.awaited_rank(), status.node_call(), status.awaited_rank()),
        status.awaited_rank());
  }
  const uint64_t sequence_number = other_status.completed_count() + 1;
  if (sequence_number > other_status.entered_count() || sequence_number <= status.entered_count() ||
      other_status.has_awaited_rank())
    return std::nullopt;
  return make_user_failure(
      make_error(ErrorCode::kInvalidArgument, "collective mismatch: {} called {}, but rank {} called {}",
                 describe_ranks(group), status.node_call(), status.awaited_rank(),
                 describe_collective(other_status, sequence_number)),
      group.ranks(0));
}

std::optional<proto::Failure> find_blocked_transfer(const StallReport& report,
                                                    const proto::StalledRanks& group, Duration timeout) {
  const proto::CollectiveStatus& status = group.state().collectives();
  const bool has_timed_out = group.stalled_seconds() >= to_seconds(timeout);
  if (!status.has_awaited_rank()) {
    if (!has_timed_out || status.entered_count() == status.completed_count()) return std::nullopt;
    return make_user_failure(
        make_error(ErrorCode::kDeadlineExceeded, "collective timeout of {} s: {} did not complete {}",
                   to_seconds(timeout), describe_ranks(group),
                   describe_collective(status, status.completed_count() + 1)),
        group.ranks(0));
  }
  if (!status.node_call().empty()) {
    if (auto failure = find_node_call_mismatch(report, group)) return failure;
    const auto has_awaited_rank_timed_out = [&](const proto::StalledRanks& other) {
      return other.stalled_seconds() >= to_seconds(timeout) &&
             std::ranges::count(other.ranks(), status.awaited_rank()) > 0;
    };
    if (std::ranges::none_of(report, has_awaited_rank_timed_out)) return std::nullopt;
  } else if (group.stalled_seconds() >= kFinishedPeerTimeoutSeconds && !status.is_runnable() &&
             find_rank_state(report, status.awaited_rank()).has_delivered_messages()) {
    return make_user_failure(
        make_error(ErrorCode::kFailedPrecondition,
                   "rank {} exited with status 0 while {} waited for it in a send or receive",
                   status.awaited_rank(), describe_ranks(group)),
        status.awaited_rank());
  }
  if (!has_timed_out) return std::nullopt;
  return make_user_failure(
      make_error(ErrorCode::kDeadlineExceeded, "collective timeout of {} s: {} waited for rank {} in {}",
                 to_seconds(timeout), describe_ranks(group), status.awaited_rank(),
                 status.node_call().empty() ? "a send or receive" : status.node_call()),
      status.awaited_rank());
}

/// A finished rank waits for the commit of the output.
bool is_waiting_for_ranks(const proto::RankState& state) {
  return state.collectives().is_waiting() || state.is_in_fence() || state.has_pending_checkpoint() ||
         state.has_finished();
}

bool has_exceeded_stall_timeout(const proto::RankState& state) {
  return state.exceeded_stall_timeout_seconds() > 0;
}

std::optional<proto::Failure> find_exceeded_stall_timeout(const StallReport& report) {
  const auto group = std::ranges::find_if(report, has_exceeded_stall_timeout, &proto::StalledRanks::state);
  if (group == report.end()) return std::nullopt;
  const proto::StalledRanks waiting = select_ranks(report, is_waiting_for_ranks);
  if (waiting.ranks().empty()) return std::nullopt;
  return make_user_failure(make_error(ErrorCode::kDeadlineExceeded,
                                      "stall timeout of {:.3g} s: {} stayed in user code while {} waited",
                                      group->state().exceeded_stall_timeout_seconds(), describe_ranks(*group),
                                      describe_ranks(waiting)),
                           group->ranks(0));
}

}  // namespace

void add_stalled_ranks(StallReport& report, const proto::StalledRanks& group) {
  if (group.ranks().empty()) return;
  const std::string state = group.state().SerializeAsString();
  for (proto::StalledRanks& existing : report) {
    if (existing.state().SerializeAsString() != state) continue;
    existing.set_stalled_seconds(std::max(existing.stalled_seconds(), group.stalled_seconds()));
    existing.mutable_ranks()->MergeFrom(group.ranks());
    return;
  }
  const bool is_blocked =
      group.state().is_blocked_in_user_code() || has_exceeded_stall_timeout(group.state());
  if (report.size() < (is_blocked ? 2 : 1) * kMaximumStalledGroupCount) *report.Add() = group;
}

std::optional<proto::Failure> diagnose_stall(const StallReport& report, Duration collective_timeout) {
  if (auto failure = find_mismatch(report)) return failure;
  for (const proto::StalledRanks& group : report) {
    for (const GangOperation& operation : list_pending_operations(group.state())) {
      if (auto failure = find_missing_ranks(report, group, operation, collective_timeout)) return failure;
    }
  }
  for (const proto::StalledRanks& group : report) {
    if (group.state().has_finished()) continue;
    if (auto failure = find_blocked_transfer(report, group, collective_timeout)) return failure;
  }
  return find_exceeded_stall_timeout(report);
}

std::optional<proto::Failure> diagnose_rendezvous(
    const StallReport& report, uint32_t rank_count,
    const std::function<bool(uint32_t)>& is_rendezvous_blocked) {
  const proto::StalledRanks finished = select_ranks(report, std::mem_fn(&proto::RankState::has_finished));
  const proto::StalledRanks waiting =
      select_ranks(report, std::mem_fn(&proto::RankState::is_blocked_in_user_code));
  const proto::StalledRanks runnable =
      select_ranks(report, [](const proto::RankState& state) { return state.collectives().is_runnable(); });
  // Rank 0 polls its store, so it is often runnable.
  if (finished.ranks().empty() || waiting.ranks().empty() ||
      std::cmp_not_equal(finished.ranks_size() + waiting.ranks_size(), rank_count) ||
      std::ranges::any_of(runnable.ranks(), [](uint32_t rank) { return rank != 0; }) ||
      !is_rendezvous_blocked(waiting.ranks_size()))
    return std::nullopt;
  return make_user_failure(
      make_error(ErrorCode::kFailedPrecondition,
                 "{} exited with status 0 while {} waited in the rendezvous of torch.distributed",
                 describe_ranks(finished), describe_ranks(waiting)),
      finished.ranks(0));
}

std::string describe_blocked_ranks(const StallReport& report, std::optional<uint32_t> rank_count) {
  const proto::StalledRanks blocked =
      select_ranks(report, std::mem_fn(&proto::RankState::is_blocked_in_user_code));
  if (blocked.ranks().empty()) return {};
  const proto::StalledRanks waiting = select_ranks(report, is_waiting_for_ranks);
  const proto::StalledRanks finished = select_ranks(report, std::mem_fn(&proto::RankState::has_finished));
  const proto::StalledRanks sleeping = select_ranks(report, [](const proto::RankState& state) {
    return state.is_blocked_in_user_code() && !state.collectives().is_runnable();
  });
  if (waiting.ranks().empty() && rank_count != static_cast<uint32_t>(sleeping.ranks_size())) return {};
  return fmt::format("the gang waits for user code in {}{}", describe_ranks(blocked),
                     finished.ranks().empty() ? "" : fmt::format("; {} finished", describe_ranks(finished)));
}

}  // namespace lockstep
