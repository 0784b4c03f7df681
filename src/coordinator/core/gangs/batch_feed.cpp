#include "coordinator/core/gangs/batch_feed.h"

#include <algorithm>

#include "common/message_limits.h"

namespace lockstep::coordinator {
namespace {

/// These bound the leader's work for one gang that is far behind its input.
constexpr size_t kMessageSizeBytes = size_t{1} << 20;
constexpr Duration kMessageInterval = std::chrono::milliseconds(10);

proto::Manifest make_batch(const JobDataset& dataset, uint32_t batch_number) {
  proto::Manifest batch = dataset.get_fragment_data(batch_number)->get_manifest();
  batch.set_partition_count(dataset.is_narrow() ? 1 : dataset.get_partition_count());
  if (dataset.is_narrow()) {
    for (proto::Part& part : *batch.mutable_parts()) std::ranges::fill(*part.mutable_section_keys(), 0);
  }
  return batch;
}

}  // namespace

BatchFeed::BatchFeed(CoreContext& context, StageOwner& owner, JobId job_id, const StageInputs& inputs,
                     const proto::GangHistory& history)
    : context_(context),
      owner_(owner),
      job_id_(job_id),
      input_count_(static_cast<int>(inputs.edges.size())),
      history_(history) {
  for (int index = 0; index < input_count_; ++index) {
    const StageInput& input = inputs.edges[index];
    if (input.is_batched) edges_.push_back({index, input.dataset, input.producer});
  }
}

uint32_t BatchFeed::get_consumed_count(const Edge& edge) const {
  return edge.input_index < history_.consumed_batch_counts_size()
             ? history_.consumed_batch_counts(edge.input_index)
             : 0;
}

void BatchFeed::plan_batches() {
  for (const Edge& edge : edges_) edge.dataset->request_fragments_from(get_consumed_count(edge));
  release_batches();
  if (!next_send_.is_pending()) send_input();
}

void BatchFeed::release_batches() {
  for (const Edge& edge : edges_) {
    if (edge.producer != nullptr) edge.producer->release_fragments(get_consumed_count(edge));
  }
}

bool BatchFeed::are_ancestor_gangs_committed() const {
  return std::ranges::none_of(edges_, [](const Edge& edge) {
    return edge.producer != nullptr && edge.producer->depends_on_uncommitted_gang();
  });
}

bool BatchFeed::is_sealed() const {
  return std::ranges::all_of(
      edges_, [](const Edge& edge) { return edge.dataset->get_fingerprint(kAllPartitions).has_value(); });
}

bool BatchFeed::is_complete(const Edge& edge) const {
  if (!edge.dataset->get_fingerprint(kAllPartitions)) return false;
  if (edge.producer != nullptr && edge.producer->has_missing_output()) return false;
  if (edge.dataset->is_readable(kAllPartitions)) return true;
  for (uint32_t number = get_consumed_count(edge); number < edge.dataset->get_fragment_count(); ++number) {
    if (!edge.dataset->is_fragment_readable(number)) return false;
  }
  return true;
}

bool BatchFeed::is_complete() const {
  return std::ranges::all_of(edges_, [this](const Edge& edge) { return is_complete(edge); });
}

bool BatchFeed::needs_task_slots() const {
  return std::ranges::any_of(edges_, [this](const Edge& edge) {
    return edge.producer != nullptr && edge.producer->get_spec().kind() != proto::STAGE_KIND_GANG &&
           !is_complete(edge);
  });
}

std::optional<proto::BatchPrefix> BatchFeed::compute_prefix(const Edge& edge, uint64_t batch_count) {
  // The fingerprint is a sum, so it can be extended in both directions.
  const uint64_t fixed_count = edge.fixed.batch_count();
  if (batch_count > edge.dataset->get_fragment_count()) return std::nullopt;
  Fingerprint difference = 0;
  for (uint32_t number = std::min(batch_count, fixed_count); number < std::max(batch_count, fixed_count);
       ++number) {
    const std::optional<Fingerprint> content = edge.dataset->get_fragment_fingerprint(number);
    if (!content) return std::nullopt;
    difference += combine_fingerprints(number, *content);
  }
  proto::BatchPrefix prefix;
  prefix.set_batch_count(batch_count);
  prefix.set_fingerprint(edge.fixed.fingerprint() + (batch_count >= fixed_count ? difference : -difference));
  return prefix;
}

bool BatchFeed::has_current_content(const Edge& edge, const proto::BatchPrefix& prefix) {
  const std::optional<proto::BatchPrefix> current = compute_prefix(edge, prefix.batch_count());
  return current && current->fingerprint() == prefix.fingerprint();
}

void BatchFeed::start_attempt(proto::GangData& data) {
  stop_attempt();
  if (edges_.empty()) return;
  for (int index = 0; index < input_count_; ++index) data.add_consumed_prefixes();
  for (Edge& edge : edges_) {
    edge.fixed = compute_prefix(edge, get_consumed_count(edge)).value();
    *data.mutable_consumed_prefixes(edge.input_index) = edge.fixed;
  }
}

void BatchFeed::stop_attempt() {
  attempt_id_.reset();
  has_slots_ = false;
  next_send_.cancel();
}

void BatchFeed::handle_request(WorkerId root_id, const proto::RequestBatches& request) {
  if (request.received_prefixes_size() != input_count_ || request.batch_limits_size() != input_count_) return;
  const bool is_first = !std::exchange(attempt_id_, AttemptId{request.attempt_id()});
  root_id_ = root_id;
  for (Edge& edge : edges_) {
    edge.limit = request.batch_limits(edge.input_index);
    if (!is_first && !request.is_repetition()) continue;
    edge.cursor = request.received_prefixes(edge.input_index);
    if (is_first) edge.furthest = edge.cursor;
    edge.has_sent_last = has_sent_slots_ = false;
  }
  if (is_first) context_.jobs_to_plan.insert(job_id_);
  schedule_send();
}

void BatchFeed::grant_slots() {
  has_slots_ = true;
  schedule_send();
}

void BatchFeed::schedule_send() {
  if (attempt_id_ && !next_send_.is_pending()) next_send_.start({}, [this] { send_input(); });
}

bool BatchFeed::has_unchanged_batches() const {
  return !attempt_id_ || std::ranges::all_of(edges_, [](const Edge& edge) {
    return has_current_content(edge, edge.furthest);
  });
}

void BatchFeed::send_input() {
  // The pending plan first verifies the batches that the attempt already has, and then sends.
  if (!attempt_id_ || context_.is_recovering || context_.jobs_to_plan.contains(job_id_)) return;
  proto::Command command;
  proto::GangInput& input = *command.mutable_gang_input();
  size_t size_bytes = 0;
  for (Edge& edge : edges_) add_range(edge, input, size_bytes);
  if (input.ranges().empty() && has_slots_ == has_sent_slots_) return;
  if (Status status = check_manifest_size("a batch", size_bytes, kMaximumCoordinatorMessageSizeBytes);
      !status.ok())
    return owner_.fail_job(std::move(status));
  input.set_attempt_id(attempt_id_->value);
  input.set_has_slots(has_sent_slots_ = has_slots_);
  context_.membership.send_command(root_id_, command);
  if (size_bytes >= kMessageSizeBytes) next_send_.start(kMessageInterval, [this] { send_input(); });
}

void BatchFeed::add_range(Edge& edge, proto::GangInput& input, size_t& size_bytes) {
  const JobDataset& dataset = *edge.dataset;
  proto::BatchRange range;
  // Every input gets a batch into each message, so that none starves.
  for (uint64_t number = edge.cursor.batch_count();
       number < edge.limit && dataset.is_fragment_readable(number) &&
       (range.batches().empty() || size_bytes < kMessageSizeBytes);
       ++number) {
    proto::Manifest& batch = *range.add_batches() = make_batch(dataset, number);
    context_.catalog->fill_locations(batch);
    size_bytes += batch.ByteSizeLong();
    edge.cursor.set_batch_count(number + 1);
    edge.cursor.set_fingerprint(
        edge.cursor.fingerprint() +
        combine_fingerprints(number, dataset.get_fragment_fingerprint(number).value()));
  }
  if (edge.cursor.batch_count() > edge.furthest.batch_count()) edge.furthest = edge.cursor;
  range.set_is_last(dataset.is_fragment_count_final() &&
                    edge.cursor.batch_count() == dataset.get_fragment_count());
  if (range.batches().empty() && range.is_last() == edge.has_sent_last) return;
  edge.has_sent_last = range.is_last();
  range.set_input_index(edge.input_index);
  *range.mutable_prefix() = edge.cursor;
  *input.add_ranges() = std::move(range);
}

Status BatchFeed::validate_commit(const proto::CommitGang& commit) const {
  if (edges_.empty()) return {};
  if (commit.received_prefixes_size() != input_count_ || commit.consumed_batch_counts_size() != input_count_)
    return make_error(ErrorCode::kInternal, "the commit lacks the positions of the stage's {} inputs",
                      input_count_);
  for (const Edge& edge : edges_) {
    const proto::BatchPrefix& received = commit.received_prefixes(edge.input_index);
    if (!has_current_content(edge, received))
      return make_error(ErrorCode::kAborted, "a batch of input {} has changed", edge.input_index);
    const uint64_t consumed_count = commit.consumed_batch_counts(edge.input_index);
    if (commit.is_output() ||
        (consumed_count >= get_consumed_count(edge) && consumed_count <= received.batch_count()))
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "consumed_batch_counts[{}] is {}, but the previous checkpoint has consumed {} batches, "
                      "and {} have arrived",
                      edge.input_index, consumed_count, get_consumed_count(edge), received.batch_count());
  }
  return {};
}

bool BatchFeed::are_batches_committed(const proto::CommitGang& commit) const {
  return std::ranges::all_of(edges_, [&](const Edge& edge) {
    if (edge.input_index >= commit.received_prefixes_size()) return false;
    const uint64_t count = commit.received_prefixes(edge.input_index).batch_count();
    return count <= edge.dataset->get_fragment_count() &&
           (edge.producer == nullptr || edge.producer->has_committed_fragments(count));
  });
}

bool BatchFeed::await_durability(const proto::CommitGang& commit) {
  bool is_durable = true;
  for (const Edge& edge : edges_) {
    if (edge.producer == nullptr) continue;
    // No attempt follows an output commit.
    is_durable &= edge.producer->await_fragment_durability(
        commit.received_prefixes(edge.input_index).batch_count(), /*is_read_again=*/!commit.is_output());
  }
  return is_durable;
}

void BatchFeed::commit_batches(const proto::CommitGang& commit) {
  for (Edge& edge : edges_) {
    edge.fixed = commit.received_prefixes(edge.input_index);
    if (edge.producer != nullptr) edge.producer->commit_fragments(edge.fixed.batch_count());
  }
}

}  // namespace lockstep::coordinator
