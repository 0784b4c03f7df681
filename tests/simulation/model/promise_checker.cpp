#include "simulation/model/promise_checker.h"

namespace lockstep::simulation {

void PromiseChecker::record_launch(const proto::LaunchGang& launch) {
  const AttemptId attempt_id{launch.attempt_id()};
  Attempt& attempt = attempts_[attempt_id];
  attempt.stage = {{launch.job_id()}, launch.stage_index()};
  attempt.attempt_number = launch.attempt_number();
  attempt.active_workers.insert({launch.nodes(launch.node_index()).address().worker_id()});

  const auto numbered = attempts_by_number_[attempt.stage].emplace(attempt.attempt_number, attempt_id).first;
  kernel_.check_invariant(numbered->second == attempt_id, "P3: job {} reused attempt number {}",
                          launch.job_id(), attempt.attempt_number);
  check_attempt_order(attempt.stage);
}

void PromiseChecker::record_ranks_created(const proto::LaunchGang& launch, const proto::Stage& stage) {
  Attempt& attempt = attempts_.at({launch.attempt_id()});
  ++attempt.created_node_count;
  uint32_t rank_count = 0;
  for (const proto::GangNode& node : launch.nodes()) rank_count += node.rank_count();
  attempt.rank_count = rank_count;
  const uint32_t minimum_count =
      stage.minimum_rank_count() > 0 ? stage.minimum_rank_count() : stage.process_count();
  kernel_.check_invariant(rank_count >= minimum_count && rank_count <= stage.process_count(),
                          "P1: job {} launched {} of {} ranks", launch.job_id(), rank_count,
                          stage.process_count());
  if (rank_count < stage.process_count()) kernel_.count_branch("gang launched with fewer ranks");
}

void PromiseChecker::record_user_code_entry(const proto::LaunchGang& launch, uint64_t restored_round) {
  Attempt& attempt = attempts_.at({launch.attempt_id()});
  kernel_.check_invariant(attempt.created_node_count == launch.nodes_size(),
                          "P1: job {} entered user code with the ranks of {} of {} nodes", launch.job_id(),
                          attempt.created_node_count, launch.nodes_size());
  if (!attempt.restored_round && restored_round > 0) kernel_.count_branch("gang restored a checkpoint");
  attempt.restored_round = restored_round;
  check_attempt_order(attempt.stage);
}

void PromiseChecker::record_checkpoint_acknowledgement(const proto::LaunchGang& launch, uint64_t round) {
  Attempt& attempt = attempts_.at({launch.attempt_id()});
  attempt.acknowledged_round = std::max(attempt.acknowledged_round, round);
  if (attempts_by_number_[attempt.stage].rbegin()->first > attempt.attempt_number) {
    kernel_.count_branch("checkpoint acknowledged after the next launch");
  }
  check_attempt_order(attempt.stage);
}

void PromiseChecker::record_output_acknowledgement(AttemptId attempt_id) {
  Attempt& attempt = attempts_.at(attempt_id);
  attempt.has_acknowledged_output = true;
  check_attempt_order(attempt.stage);
}

void PromiseChecker::check_partition_count(AttemptId attempt_id, size_t partition_count) const {
  const auto attempt = attempts_.find(attempt_id);
  const uint32_t rank_count = attempt == attempts_.end() ? 0 : attempt->second.rank_count;
  kernel_.check_invariant(rank_count > 0 && partition_count == rank_count,
                          "P4: an output has {} partitions of an attempt with {} ranks", partition_count,
                          rank_count);
}

void PromiseChecker::record_node_end(AttemptId attempt_id, WorkerId worker_id) {
  Attempt& attempt = attempts_.at(attempt_id);
  if (attempt.active_workers.erase(worker_id) > 0) expect_abort(attempt, worker_id);
}

void PromiseChecker::record_pause(WorkerId worker_id, Duration duration) {
  pause_end_times_[worker_id] = kernel_.get_time() + duration;
  record_silence(worker_id, duration);
}

void PromiseChecker::record_silence(WorkerId worker_id, Duration duration) {
  if (duration < kAbortLimit) return;
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (attempt.active_workers.contains(worker_id)) expect_abort(attempt, worker_id);
  }
}

void PromiseChecker::check_attempt_order(StageKey stage) {
  uint64_t acknowledged_round = 0;
  bool has_acknowledged_output = false;
  for (const auto& [attempt_number, attempt_id] : attempts_by_number_[stage]) {
    const Attempt& attempt = attempts_.at(attempt_id);
    kernel_.check_invariant(!has_acknowledged_output,
                            "P4: attempt {} of job {} follows an acknowledged output", attempt_number,
                            stage.job_id);
    const uint64_t restored_round = attempt.restored_round.value_or(acknowledged_round);
    kernel_.check_invariant(restored_round >= acknowledged_round,
                            "P4: attempt {} of job {} restored round {}, but round {} is acknowledged",
                            attempt_number, stage.job_id, restored_round, acknowledged_round);
    acknowledged_round = std::max(acknowledged_round, attempt.acknowledged_round);
    has_acknowledged_output |= attempt.has_acknowledged_output;
  }
}

void PromiseChecker::expect_abort(const Attempt& attempt, WorkerId failed_worker_id) {
  kernel_.schedule_action(kAbortLimit, [this, &attempt, failed_worker_id, workers = attempt.active_workers,
                                        fault_time = kernel_.get_time()] {
    for (const WorkerId worker_id : workers) {
      if (pause_end_times_[worker_id] > fault_time) continue;
      kernel_.check_invariant(
          !attempt.active_workers.contains(worker_id),
          "P3: attempt {} of job {} runs on worker {} 10 s after the failure of worker {}",
          attempt.attempt_number, attempt.stage.job_id, worker_id, failed_worker_id);
    }
  });
}

}  // namespace lockstep::simulation
