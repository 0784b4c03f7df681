// The checkpoint and output commits of a GangStage.
#include <algorithm>

#include "common/error_message.h"
#include "coordinator/core/gang_stage.h"

namespace lockstep::coordinator {

void GangStage::handle_commit(WorkerId worker_id, const proto::CommitGang& commit) {
  const AttemptId attempt_id{commit.attempt_id()};
  if (is_active_attempt(attempt_id) && !are_producers_committed()) {
    if (context_.is_recovering) {
      deferred_commit_ = {worker_id, commit};
      return;
    }
    owner_.update_plan();  // Fences the attempt if an earlier event of this batch has changed its input.
  }
  if (is_active_attempt(attempt_id) && commit.sequence_number() > get_last_attempt().commit_count()) {
    if (const Status status = validate_commit(commit); status.ok()) {
      apply_commit(commit);
    } else {
      proto::Failure failure = make_infrastructure_failure(status.with_context("the commit was rejected"));
      failure.set_is_user_failure(status.code() == ErrorCode::kInvalidArgument);
      fail_attempt(failure);
    }
  }
  answer_commit(context_, worker_id, commit, get_attempt(attempt_id).commit_count());
}

bool GangStage::are_producers_committed() const {
  return std::ranges::all_of(inputs_.edges, [](const StageInput& input) {
    return input.producer == nullptr || input.producer->is_committed();
  });
}

Status GangStage::validate_commit(const proto::CommitGang& commit) {
  const proto::AttemptRecord& attempt = get_last_attempt();
  if (commit.sequence_number() != attempt.commit_count() + 1) {
    return make_error(ErrorCode::kInternal, "sequence_number is {}, but {} is next", commit.sequence_number(),
                      attempt.commit_count() + 1);
  }
  if (inputs_.compute_fingerprint(kAllPartitions) != attempt.input_fingerprint()) {
    return make_error(ErrorCode::kAborted, "the attempt's input has changed");
  }
  if (!can_commit_producers()) {
    return make_error(ErrorCode::kUnavailable, "the output of an earlier stage has to be computed again");
  }
  if (commit.is_output())
    return validate_dataset_manifest(commit.manifest(), 0, output_.get_partition_count());
  if (last_commit_ && commit.round() <= history_.acknowledged_round()) {
    return make_error(ErrorCode::kInvalidArgument, "round {} does not exceed the acknowledged round {}",
                      commit.round(), history_.acknowledged_round());
  }
  if (!are_producers_committed() && !inputs_.are_readable(kAllPartitions)) {
    return make_error(ErrorCode::kUnavailable, "the input that a restored attempt would need is unreadable");
  }
  return validate_checkpoint_manifest(commit.manifest(), commit.expected_key_count());
}

void GangStage::apply_commit(const proto::CommitGang& commit) {
  commit_producers();
  ++context_.counters.gang_commit_count;
  failure_count_since_commit_ = 0;
  get_last_attempt().set_commit_count(commit.sequence_number());

  proto::Manifest manifest = commit.manifest();
  if (commit.is_output()) manifest.set_partition_count(output_.get_partition_count());
  // It must outlive the update of the record that names it.
  const std::unique_ptr<RetainedManifest> previous_commit = exchange_last_commit(std::move(manifest));
  if (!commit.is_output()) {
    history_.set_acknowledged_round(commit.round());
    write_record();
    return;
  }
  end_attempt(proto::ATTEMPT_STATE_COMMITTED);
  end_time_ = context_.clock.get_unix_time();
  mark_committed();
  context_.writer.call_when_durable([this] { publish_output(); });
  request_plan();
}

std::unique_ptr<RetainedManifest> GangStage::exchange_last_commit(proto::Manifest manifest) {
  const auto on_readability_changed = [this](bool /*is_readable*/) { request_plan(); };
  return std::exchange(last_commit_,
                       std::make_unique<RetainedManifest>(context_, std::move(manifest), output_.get_policy(),
                                                          on_readability_changed));
}

void GangStage::publish_output() { output_.set_fragment(0, last_commit_->get_manifest()); }

void GangStage::add_commit_counts(proto::EndedJobRecord& record) const {
  for (const proto::AttemptRecord& attempt : history_.attempts()) {
    if (attempt.commit_count() == 0) continue;
    proto::EndedJobRecord::AttemptCommits& commits = *record.add_commits();
    commits.set_attempt_id(attempt.attempt_id());
    commits.set_commit_count(attempt.commit_count());
  }
}

void answer_commit(CoreContext& context, WorkerId worker_id, const proto::CommitGang& commit,
                   uint64_t commit_count) {
  proto::Command command;
  proto::CommitResult& result = *command.mutable_commit_result();
  result.set_attempt_id(commit.attempt_id());
  result.set_sequence_number(commit.sequence_number());
  if (commit.sequence_number() == 0 || commit.sequence_number() > commit_count) {
    *result.mutable_error() = to_proto(make_error(ErrorCode::kAborted, "the attempt is fenced"));
  }
  context.writer.call_when_durable([&context, worker_id, command = std::move(command)]() mutable {
    *command.mutable_commit_result()->mutable_position() = context.rollback_detector.get_durable_position();
    context.membership.send_command(worker_id, command);
  });
}

}  // namespace lockstep::coordinator
