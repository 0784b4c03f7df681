#include "storage/catalog/segment_recovery.h"

#include <fmt/format.h>

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr Duration kFenceRetryInterval = std::chrono::milliseconds(500);
constexpr Duration kStallThreshold = std::chrono::seconds(30);
constexpr Duration kCopyTimeout = std::chrono::seconds(2);

bool is_intact(const wire::FencedSegment& answer, const wire::SegmentReplica& replica) {
  return !answer.is_corrupt() && answer.incarnation() == replica.incarnation();
}

}  // namespace

SegmentRecovery::SegmentRecovery(CatalogContext& context, BlockTable& blocks, wire::OpenSegment segment,
                                 const wire::WriterRecord& writer, ReplicationPolicy policy)
    : context_(context),
      blocks_(blocks),
      segment_(std::move(segment)),
      stream_writer_id_(writer.stream_writer_id()),
      needs_all_answers_(writer.has_missing_records()),
      starts_at_zero_(segment_.index() == 0 && writer.first_sequence_number() == 0),
      policy_(std::move(policy)) {}

SegmentRecovery::~SegmentRecovery() {
  if (retention_id_) blocks_.release_retention(*retention_id_);
}

void SegmentRecovery::handle_answer(WorkerId worker_id, const wire::FencedSegment& answer) {
  if (to_block_key(answer.id()) != to_block_key(segment_.id())) return;
  answers_[worker_id] = answer;
  // A copy has the first sequence number 0 if the leader that ordered it did not know that number.
  const bool is_copy =
      std::ranges::count(segment_.replicas(), answer.disk_id(), &wire::SegmentReplica::disk_id) == 0;
  if (is_copy && answer.prefix().first_sequence_number() == 0 && !starts_at_zero_)
    answers_[worker_id].clear_prefix();
}

std::vector<uint32_t> SegmentRecovery::list_awaited_workers() const {
  std::vector<uint32_t> worker_ids;
  for (const wire::SegmentReplica& replica : segment_.replicas())
    worker_ids.push_back(replica.address().worker_id());
  if (const BlockEntry* block = blocks_.find_block(to_block_key(segment_.id()))) {
    for (const ReplicaEntry& replica : block->replicas) {
      if (!contains_value(worker_ids, replica.worker_id.value)) worker_ids.push_back(replica.worker_id.value);
    }
  }
  std::erase_if(worker_ids, [this](uint32_t worker_id) {
    return answers_.contains({worker_id}) ||
           (needs_all_answers_ && context_.workers.find_worker({worker_id}) == nullptr);
  });
  return worker_ids;
}

bool SegmentRecovery::advance_recovery() {
  if (retention_id_ && !blocks_.is_readable(*retention_id_)) {
    // The selected replica failed before it was copied. Another one may have a shorter sufficient prefix.
    blocks_.release_retention(*std::exchange(retention_id_, std::nullopt));
    prefix_.reset();
    answers_.clear();
  }
  if (!prefix_) {
    send_fences();
    select_prefix();
  } else if (!is_complete() && context_.uptime >= copy_deadline_) {
    select_shorter_prefix();
  }
  return is_complete();
}

bool SegmentRecovery::is_complete() const {
  return prefix_ && (!retention_id_ || blocks_.is_durable(*retention_id_));
}

Status SegmentRecovery::check_progress() const {
  if (is_complete() || context_.uptime - start_time_ < kStallThreshold) return {};
  const std::vector<uint32_t> awaited_worker_ids = list_awaited_workers();
  return make_error(ErrorCode::kUnavailable, "the recovery of segment {} waits for {}",
                    format_block_key(to_block_key(segment_.id())),
                    prefix_ ? fmt::format("live workers with free disk space in {} failure domains",
                                          policy_.replication_factor)
                            : fmt::format("workers [{}], which may have its latest records",
                                          fmt::join(awaited_worker_ids, ", ")));
}

void SegmentRecovery::send_fences() {
  if (context_.uptime < next_fence_time_) return;
  next_fence_time_ = context_.uptime + kFenceRetryInterval;
  for (const uint32_t awaited_id : list_awaited_workers()) {
    const WorkerId worker_id{awaited_id};
    if (context_.workers.find_worker(worker_id) == nullptr) continue;
    wire::FenceSegment& fence = *context_.workers.get_command(worker_id).add_fences();
    *fence.mutable_id() = segment_.id();
    fence.set_stream_writer_id(stream_writer_id_);
  }
}

void SegmentRecovery::select_prefix() {
  const bool awaits_answer = !list_awaited_workers().empty();
  const bool has_original_incarnation =
      !needs_all_answers_ &&
      std::ranges::any_of(segment_.replicas(), [this](const wire::SegmentReplica& replica) {
        const wire::FencedSegment* answer = find_value(answers_, WorkerId{replica.address().worker_id()});
        return answer != nullptr && is_intact(*answer, replica);
      });
  if (awaits_answer && !has_original_incarnation) return;
  wire::SegmentPrefix longest_prefix;
  for (const auto& [worker_id, answer] : answers_) {
    if (answer.prefix().size_bytes() > longest_prefix.size_bytes()) longest_prefix = answer.prefix();
  }
  retain_prefix(longest_prefix);
}

// The holder of the selected prefix may reach the leader but no other worker.
void SegmentRecovery::select_shorter_prefix() {
  for (const wire::SegmentReplica& replica : segment_.replicas()) {
    const wire::FencedSegment* answer = find_value(answers_, WorkerId{replica.address().worker_id()});
    if (answer != nullptr && is_intact(*answer, replica) &&
        answer->prefix().size_bytes() < prefix_->size_bytes())
      return retain_prefix(answer->prefix());
  }
}

void SegmentRecovery::retain_prefix(const wire::SegmentPrefix& prefix) {
  if (retention_id_) blocks_.release_retention(*std::exchange(retention_id_, std::nullopt));
  prefix_ = prefix;
  copy_deadline_ = context_.uptime + kCopyTimeout;
  if (prefix.record_count() == 0) return;
  retention_id_ = blocks_.retain_block(make_segment_reference(segment_, prefix), policy_);
  blocks_.set_first_sequence_number(to_block_key(segment_.id()), prefix.first_sequence_number());
}

proto::BlockRef make_segment_reference(const wire::OpenSegment& segment, const wire::SegmentPrefix& prefix) {
  proto::BlockRef block;
  *block.mutable_id() = segment.id();
  block.set_size_bytes(prefix.size_bytes());
  block.set_crc32c(prefix.crc32c());
  return block;
}

}  // namespace lockstep::storage
