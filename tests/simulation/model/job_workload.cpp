#include "simulation/model/job_workload.h"

#include "common/error_message.h"
#include "simulation/model/block_access.h"

namespace lockstep::simulation {
namespace {

namespace wire = storage::wire;

std::string describe_stage(const proto::Stage& stage) {
  std::string inputs;
  for (const proto::StageInput& input : stage.inputs())
    inputs += fmt::format(" {}:{}{}", input.stage_index(), proto::EdgeKind_Name(input.edge()),
                          input.is_batched() ? ":batched" : "");
  return fmt::format("{} {} {} x{}, is_output: {}, reserves_slots: {}, defers_slots: {}, inputs:{}",
                     stage.name(), stage.function(), proto::StageKind_Name(stage.kind()),
                     stage.process_count(), stage.is_output(), stage.reserves_slots(), stage.defers_slots(),
                     inputs);
}

bool is_nondeterministic(const proto::JobSpec& spec, uint32_t stage_index) {
  const proto::Stage& stage = spec.stages(stage_index);
  return stage.function() == kNondeterministicFunction ||
         std::ranges::any_of(stage.inputs(), [&](const proto::StageInput& input) {
           return input.has_stage_index() && is_nondeterministic(spec, input.stage_index());
         });
}

bool has_replicated_output(const proto::JobSpec& spec, uint32_t stage_index) {
  if (spec.stages(stage_index).is_output() || spec.stages(stage_index).kind() == proto::STAGE_KIND_GANG)
    return true;
  return std::ranges::any_of(spec.stages(), [&](const proto::Stage& stage) {
    return stage.kind() == proto::STAGE_KIND_GANG &&
           std::ranges::count(stage.inputs(), stage_index, &proto::StageInput::stage_index) > 0;
  });
}

}  // namespace

JobWorkload::JobWorkload(World& world, SimulatedClient& client, proto::JobSpec spec)
    : world_(world),
      client_(client),
      spec_(std::move(spec)),
      stream_record_count_(world.kernel.draw_integer(1, 30)),
      expected_outputs_(evaluate_job(spec_, stream_record_count_)) {
  if (spec_.stages(0).inputs().empty()) {
    submit_job();
  } else {
    create_stream();
  }
}

void JobWorkload::create_stream() {
  wire::CatalogRequest request;
  request.set_dataset_name(spec_.name());
  request.mutable_create_stream();
  client_.send_catalog_request(request, [this](const wire::CatalogResponse&) {
    stream_.emplace(world_, client_, spec_.name(), stream_record_count_);
    submit_job();
  });
}

void JobWorkload::delete_stream() {
  wire::CatalogRequest request;
  request.set_dataset_name(spec_.name());
  request.set_delete_dataset(true);
  client_.send_catalog_request(request, [](const wire::CatalogResponse&) {});
}

void JobWorkload::submit_job() {
  proto::ClientRequest request;
  request.mutable_submit_job()->set_submission_key(spec_.name());
  *request.mutable_submit_job()->mutable_spec() = spec_;
  client_.send_request(std::move(request), [this](const proto::ClientResponse& response) {
    job_id_ = response.job_id();
    world_.kernel.check_invariant(job_id_ != 0, "{} was refused: {}", spec_.name(),
                                  response.error().message());
    world_.causes.record_priority(job_id_, spec_.priority());
    for (const proto::Stage& stage : spec_.stages())
      world_.kernel.print_trace("job {} has stage {}", job_id_, describe_stage(stage));
    poll_job();
  });
}

void JobWorkload::cancel_job() {
  if (job_id_ == 0 || has_ended() || stream_) return;
  is_cancelled_ = true;
  world_.causes.record_cancellation(job_id_);
  proto::ClientRequest request;
  request.mutable_cancel_job()->set_job_id(job_id_);
  client_.send_request(std::move(request), [](const proto::ClientResponse&) {});
}

void JobWorkload::crash_stream_writer() {
  if (stream_) stream_->crash_writer();
}

void JobWorkload::repeat_final_reads() { poll_job(); }

void JobWorkload::poll_job() {
  proto::ClientRequest request;
  request.mutable_get_job()->set_job_id(job_id_);
  request.mutable_get_job()->set_wait_seconds(2);
  ++pending_read_count_;
  client_.send_request(std::move(request), [this](const proto::ClientResponse& response) {
    --pending_read_count_;
    if (response.job().name() != spec_.name()) {
      return world_.kernel.check_invariant(false, "acknowledged job {} is lost: {}", job_id_,
                                           response.error().message());
    }
    const bool had_ended = has_ended();
    check_transition(response.job());
    info_ = response.job();
    for (int index = 0; index < spec_.stages_size(); ++index) {
      if (spec_.stages(index).is_output()) read_output(index);
    }
    if (!has_ended()) return poll_job();
    if (had_ended) return;
    check_final_state();
    if (stream_) delete_stream();
  });
}

void JobWorkload::check_transition(const proto::JobInfo& info) {
  world_.kernel.check_invariant(!has_ended() || info.state() == info_.state(), "ended job {} changed to {}",
                                job_id_, proto::JobState_Name(info.state()));
  if (!stream_ || stream_->has_requested_seal()) return;
  const proto::Stage& gang = *spec_.stages().rbegin();
  for (const proto::AttemptInfo& attempt : info.stages().rbegin()->attempts()) {
    if (attempt.state() == proto::ATTEMPT_STATE_RUNNING)
      world_.kernel.count_branch("gang ran on an open stream");
    world_.kernel.check_invariant(attempt.state() != proto::ATTEMPT_STATE_COMMITTED &&
                                      !(gang.defers_slots() && attempt.slot_time() > 0),
                                  "job {} has committed or taken its slots before the seal", job_id_);
  }
}

void JobWorkload::check_final_state() {
  Kernel& kernel = world_.kernel;
  if (info_.state() == proto::JOB_STATE_SUCCEEDED) return kernel.count_branch("job succeeded");
  if (info_.state() == proto::JOB_STATE_CANCELLED && is_cancelled_)
    return kernel.count_branch("job cancelled");
  // Lost output that a commit depends on cannot be replaced if its stage is nondeterministic. No scenario
  // loses replicated output.
  const std::string& message = info_.error().message();
  bool is_expected = false;
  for (int index = 0; index < spec_.stages_size(); ++index) {
    const std::string text = fmt::format("stage \"{}\" is nondeterministic", spec_.stages(index).name());
    is_expected |= message.find(text) != std::string::npos && is_nondeterministic(spec_, index) &&
                   !has_replicated_output(spec_, index);
  }
  kernel.check_invariant(is_expected, "job {} failed: {}", job_id_, message);
  kernel.count_branch("job failed on a nondeterministic stage");
}

void JobWorkload::read_output(uint32_t stage_index) {
  proto::ClientRequest request;
  request.mutable_get_output()->set_job_id(job_id_);
  request.mutable_get_output()->set_stage_index(stage_index);
  const bool must_exist = info_.state() == proto::JOB_STATE_SUCCEEDED || output_blocks_.contains(stage_index);
  ++pending_read_count_;
  client_.send_request(std::move(request),
                       [this, stage_index, must_exist](const proto::ClientResponse& response) {
                         --pending_read_count_;
                         handle_output(stage_index, response, must_exist);
                       });
}

void JobWorkload::handle_output(uint32_t stage_index, const proto::ClientResponse& response,
                                bool must_exist) {
  Kernel& kernel = world_.kernel;
  if (!response.has_manifest()) {
    return kernel.check_invariant(!must_exist, "P4: the committed output of job {} stage {} is missing: {}",
                                  job_id_, stage_index, response.error().message());
  }
  // A task's lost output may be recomputed into other blocks. check_output verifies that the content is
  // equal.
  std::vector<storage::BlockKey>& blocks = output_blocks_[stage_index] = {};
  for (const proto::Part& part : response.manifest().parts())
    blocks.push_back(storage::to_block_key(part.block().id()));

  if (const Result<Sections> sections = read_sections(world_, kClientMachine, response.manifest());
      sections.ok()) {
    check_output(stage_index, *sections);
  } else if (has_ended()) {
    ++pending_read_count_;
    kernel.schedule_action(1s, [this, stage_index] {
      --pending_read_count_;
      read_output(stage_index);
    });
  }
}

void JobWorkload::check_output(uint32_t stage_index, const Sections& sections) {
  std::vector<uint64_t> numbers(expected_outputs_[stage_index].size());
  const proto::Stage& stage = spec_.stages(stage_index);
  const bool has_partition_per_segment = stage.process_count() == 0 && stage.output_partition_count() == 0;
  for (const auto& [key, value] : sections) numbers.at(has_partition_per_segment ? 0 : key) += value.number;
  world_.kernel.check_invariant(numbers == expected_outputs_[stage_index],
                                "P5: job {} stage {} has a wrong result", job_id_, stage_index);
  if (spec_.stages(stage_index).kind() == proto::STAGE_KIND_GANG)
    world_.checker.check_partition_count({sum_sections(sections).origins[{stage_index, 0}]}, sections.size());
  sum_of_outputs_.add_value(sum_sections(sections));
  world_.kernel.check_invariant(!sum_of_outputs_.is_mixed,
                                "P5: the output of job {} stage {} mixes two attempts of one task or gang",
                                job_id_, stage_index);
  for (const auto& [origin, attempt_id] : sum_of_outputs_.origins) {
    if (spec_.stages(origin.first).kind() == proto::STAGE_KIND_GANG)
      world_.checker.record_output_acknowledgement({attempt_id});
  }
}

std::string JobWorkload::describe_progress() const {
  std::string text = fmt::format("job {} is {}", job_id_, proto::JobState_Name(info_.state()));
  for (const proto::StageInfo& stage : info_.stages()) {
    text +=
        fmt::format("; {} {} ({})", stage.name(), proto::JobState_Name(stage.state()), stage.wait_reason());
  }
  return text;
}

std::vector<storage::BlockKey> JobWorkload::list_output_blocks() const {
  std::vector<storage::BlockKey> keys;
  for (const auto& [stage_index, blocks] : output_blocks_)
    keys.insert(keys.end(), blocks.begin(), blocks.end());
  return keys;
}

}  // namespace lockstep::simulation
