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
                                 uint64_t stream_writer_id, ReplicationPolicy policy)
    : context_(context),
      blocks_(blocks),
      segment_(std::move(segment)),
      stream_writer_id_(stream_writer_id),
      policy_(std::move(policy)) {}

SegmentRecovery::~SegmentRecovery() {
  if (retention_id_) blocks_.release_retention(*retention_id_);
}

void SegmentRecovery::handle_answer(WorkerId worker_id, const wire::FencedSegment& answer) {
  if (to_block_key(answer.id()) == to_block_key(segment_.id())) answers_[worker_id] = answer;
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
  std::vector<uint32_t> awaited_worker_ids;
  for (const wire::SegmentReplica& replica : segment_.replicas()) {
    const uint32_t worker_id = replica.address().worker_id();
    if (!answers_.contains({worker_id})) awaited_worker_ids.push_back(worker_id);
  }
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
  for (const wire::SegmentReplica& replica : segment_.replicas()) {
    const WorkerId worker_id{replica.address().worker_id()};
    if (answers_.contains(worker_id) || context_.workers.find_worker(worker_id) == nullptr) continue;
    wire::FenceSegment& fence = *context_.workers.get_command(worker_id).add_fences();
    *fence.mutable_id() = segment_.id();
    fence.set_stream_writer_id(stream_writer_id_);
  }
}

void SegmentRecovery::select_prefix() {
  wire::SegmentPrefix longest_prefix;
  bool has_original_incarnation = false;
  bool has_original_disk = false;
  bool awaits_answer = false;
  for (const wire::SegmentReplica& replica : segment_.replicas()) {
    const WorkerId worker_id{replica.address().worker_id()};
    const wire::FencedSegment* answer = find_value(answers_, worker_id);
    if (answer == nullptr) {
      awaits_answer = true;
      continue;
    }
    has_original_incarnation |= is_intact(*answer, replica);
    has_original_disk |= !answer->is_corrupt() && answer->disk_id() == replica.disk_id();
    if (answer->prefix().size_bytes() > longest_prefix.size_bytes()) longest_prefix = answer->prefix();
  }
  if (awaits_answer && !has_original_incarnation) return;

  is_lost_ = !has_original_disk;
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
