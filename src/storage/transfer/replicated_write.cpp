#include "storage/transfer/replicated_write.h"

#include <list>
#include <set>

#include "common/checksum.h"
#include "storage/format/block_key.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kWindowChunkCount = 32;
constexpr size_t kSyncIntervalChunkCount = kSyncIntervalBytes / kChunkSizeBytes;
/// A target lags when a chunk has taken kLagFactor times as long as on the other targets, plus kLagMargin.
constexpr int kLagFactor = 2;
constexpr Duration kLagMargin = std::chrono::milliseconds(150);
/// Each hedge adds load, which slows the write further if the writer's own link is the limit.
constexpr int kMaximumHedgeCount = 2;
constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr Duration kLookupInterval = std::chrono::milliseconds(300);
/// Shorter than the replacement of a gang's silent worker, so that the next attempt does not write to it.
constexpr Duration kTargetRefreshInterval = std::chrono::seconds(2);
/// A write fails after this time without progress.
constexpr Duration kWriteTimeout = std::chrono::seconds(60);
/// A lookup that is this late shows that the worker has no coordinator.
constexpr Duration kLookupDelayThreshold = std::chrono::seconds(1);
/// A worker that reaches none of this many targets tries no further ones.
constexpr size_t kIsolationTargetCount = 3;

/// Divides the concatenation of byte ranges into chunks, and computes their cumulative checksums.
class ChunkSource {
 public:
  ChunkSource(std::vector<ByteSpan> ranges, std::shared_ptr<const void> owner)
      : ranges_(std::move(ranges)), owner_(std::move(owner)) {
    std::erase_if(ranges_, [](ByteSpan range) { return range.empty(); });
    for (const ByteSpan range : ranges_) range_end_offsets_.push_back(size_bytes_ += range.size());
  }

  uint64_t get_size_bytes() const { return size_bytes_; }
  /// An empty block has one empty chunk.
  size_t get_chunk_count() const {
    return std::max<size_t>(1, (size_bytes_ + kChunkSizeBytes - 1) / kChunkSizeBytes);
  }
  /// Valid once read_chunk has returned the chunk.
  uint32_t get_cumulative_crc32c(size_t chunk_index) const { return crc32cs_[chunk_index]; }

  /// Each chunk is first read after its predecessor.
  Payload read_chunk(size_t chunk_index) {
    Payload chunk = gather_chunk(chunk_index);
    if (chunk_index == crc32cs_.size()) {
      crc32cs_.push_back(compute_crc32c(chunk.bytes, crc32cs_.empty() ? 0 : crc32cs_.back()));
    }
    return chunk;
  }

 private:
  /// Copies only if the bytes span several ranges and no other target still uses such a copy.
  Payload gather_chunk(size_t chunk_index) {
    const uint64_t offset = chunk_index * kChunkSizeBytes;
    const size_t size_bytes = std::min(kChunkSizeBytes, size_bytes_ - offset);
    if (size_bytes == 0) return {};
    size_t index = std::ranges::upper_bound(range_end_offsets_, offset) - range_end_offsets_.begin();
    const ByteSpan first_bytes = ranges_[index].last(range_end_offsets_[index] - offset);
    if (first_bytes.size() >= size_bytes) return {first_bytes.first(size_bytes), owner_};
    std::shared_ptr<std::string> bytes = gathered_chunks_[chunk_index].lock();
    if (!bytes) {
      gathered_chunks_[chunk_index] = bytes = std::make_shared<std::string>();
      bytes->reserve(size_bytes);
      bytes->append(to_string_view(first_bytes));
      while (bytes->size() < size_bytes)
        bytes->append(to_string_view(ranges_[++index]), 0, size_bytes - bytes->size());
    }
    return {to_bytes(*bytes), bytes};
  }

  std::vector<ByteSpan> ranges_;
  std::shared_ptr<const void> owner_;
  std::vector<uint64_t> range_end_offsets_;
  uint64_t size_bytes_ = 0;
  std::vector<uint32_t> crc32cs_;
  std::map<size_t, std::weak_ptr<std::string>> gathered_chunks_;
};

class ReplicatedWrite final : public Operation {
 public:
  ReplicatedWrite(TransferContext& context, BlockWrite write, BlockCallback on_written)
      : context_(context),
        key_{write.writer_id, context.generate_block_id()},
        grant_(std::move(write.grant)),
        chunks_(std::move(write.ranges), std::move(write.owner)),
        is_durable_(write.replication_factor > 0),
        is_checkpoint_(write.is_checkpoint),
        required_domain_count_(std::max<size_t>(write.replication_factor, 1)),
        required_labels_(std::move(write.required_labels)),
        preferred_targets_(std::move(write.preferred_targets)),
        on_written_(std::move(on_written)),
        timer_(context.peers.get_loop()) {
    timer_.start_periodic(kStallCheckInterval, [this] { check_stalls(); });
    // If the lookup is slow, the first check_stalls uses the expired targets.
    if (is_durable_ && context_.get_time() >= context_.cached_targets[required_labels_].refresh_time) {
      send_lookup();
    } else {
      start_targets();
    }
  }

 private:
  enum class TargetState { kWriting, kWritten, kFailed };

  struct Target {
    proto::WorkerAddress address;
    TargetState state = TargetState::kWriting;
    size_t sent_chunk_count = 0;
    Duration start_time{};
    std::vector<Duration> acknowledgement_delays;  ///< Since `start_time`, for each acknowledged chunk.
    Duration last_event_time{};                    ///< Its start, latest acknowledgement or failure.
    bool is_lagging = false;
    Lifetime lifetime;
  };

  bool is_remote(const Target& target) const {
    return target.address.worker_id() != context_.peers.get_local_worker_id();
  }

  /// Whether another target should be written in addition.
  bool is_stalled(const Target& target) const {
    return target.state == TargetState::kWriting &&
           (target.is_lagging || context_.peers.is_silent(target.address) ||
            elapsed_ - target.last_event_time >= context_.peers.get_timeouts().link_timeout);
  }

  /// Compares the time of the target's next chunk with that of the slowest target that has stored the chunk.
  bool has_fallen_behind(const Target& target) const {
    const size_t chunk_index = target.acknowledgement_delays.size();
    std::optional<Duration> reference_delay;
    bool has_remote_reference = false;
    bool awaits_remote_reference = false;
    for (const Target& other : targets_) {
      if (&other == &target || other.state == TargetState::kFailed) continue;
      const bool has_chunk = chunk_index < other.acknowledgement_delays.size();
      if (has_chunk) reference_delay = std::max(reference_delay, {other.acknowledgement_delays[chunk_index]});
      (has_chunk ? has_remote_reference : awaits_remote_reference) |= is_remote(other);
    }
    // The local replica needs no network, so it is the reference of a remote one only for the first hedge.
    if (is_remote(target) && !has_remote_reference && (awaits_remote_reference || hedge_count_ > 0))
      return false;
    return reference_delay && elapsed_ - target.start_time >= kLagFactor * *reference_delay + kLagMargin;
  }

  std::vector<proto::WorkerAddress> list_candidates() const {
    if (!is_durable_) {
      std::vector<proto::WorkerAddress> candidates(1);
      candidates[0].set_worker_id(context_.peers.get_local_worker_id());
      return candidates;
    }
    std::vector<proto::WorkerAddress> candidates = preferred_targets_;
    if (const auto* cached = find_value(context_.cached_targets, required_labels_))
      std::ranges::copy(cached->targets.workers(), std::back_inserter(candidates));
    return candidates;
  }

  /// Adds targets until enough failure domains have one that makes progress.
  void start_targets() {
    std::set<std::string> domains;
    std::multiset<std::string> racks;
    std::set<uint32_t> used_worker_ids;
    for (const Target& target : targets_) {
      used_worker_ids.insert(target.address.worker_id());
      if (target.state == TargetState::kFailed || is_stalled(target)) continue;
      domains.insert(target.address.failure_domain());
      racks.insert(target.address.rack());
    }
    const auto compute_penalty = [&, now = context_.get_time()](const proto::WorkerAddress& address) {
      return std::tuple(
          avoided_worker_ids_.contains(address.worker_id()) || context_.peers.is_silent(address),
          /*leaves_one_rack=*/!racks.empty() && racks.count(address.rack()) == racks.size(),
          address.is_unhealthy() || context_.slow_targets.contains_worker(address.worker_id(), now),
          racks.count(address.rack()));
    };
    for (std::vector<proto::WorkerAddress> candidates = list_candidates();
         domains.size() < required_domain_count_;) {
      std::erase_if(candidates, [&](const proto::WorkerAddress& address) {
        return used_worker_ids.contains(address.worker_id()) || domains.contains(address.failure_domain());
      });
      if (candidates.empty()) break;
      Target& target = targets_.emplace_back();
      target.address = *std::ranges::min_element(candidates, {}, compute_penalty);
      target.start_time = target.last_event_time = elapsed_;
      domains.insert(target.address.failure_domain());
      racks.insert(target.address.rack());
      send_chunks(target);
    }
    if (is_durable_ && !is_lookup_in_flight_ && elapsed_ >= next_lookup_time_ &&
        (domains.size() < required_domain_count_ || !avoided_worker_ids_.empty())) {
      send_lookup();
    }
  }

  void send_lookup() {
    is_lookup_in_flight_ = true;
    next_lookup_time_ = elapsed_ + kLookupInterval;
    context_.cached_targets[required_labels_].refresh_time = context_.get_time() + kTargetRefreshInterval;
    wire::Lookup lookup;
    lookup.mutable_targets()->mutable_required_labels()->Add(required_labels_.begin(),
                                                             required_labels_.end());
    for (const uint32_t worker_id : avoided_worker_ids_)
      lookup.mutable_targets()->add_avoided_worker_ids(worker_id);
    auto on_cached = guard_callback(lifetime_, [this] {
      is_lookup_in_flight_ = false;
      if (on_written_) start_targets();
    });
    // The cache is refreshed even if this write has finished meanwhile.
    context_.send_lookup(std::move(lookup), [&cached = context_.cached_targets[required_labels_],
                                             on_cached](const Result<wire::LookupResult>& result) {
      if (result.ok()) cached.targets = result->targets();
      on_cached();
    });
  }

  void send_chunks(Target& target) {
    const size_t chunk_count = chunks_.get_chunk_count();
    while (target.sent_chunk_count <
           std::min(chunk_count, target.acknowledgement_delays.size() + kWindowChunkCount)) {
      const size_t chunk_index = target.sent_chunk_count++;
      TransferCall call{.payload = chunks_.read_chunk(chunk_index)};
      wire::Append& append = *call.request.mutable_append();
      *append.mutable_id() = to_block_id(key_);
      append.mutable_id()->set_grant(grant_);
      append.set_offset(chunk_index * kChunkSizeBytes);
      append.set_crc32c(chunks_.get_cumulative_crc32c(chunk_index));
      append.set_is_last(target.sent_chunk_count == chunk_count);
      if (is_checkpoint_) append.set_checkpoint_size_bytes(chunks_.get_size_bytes());
      append.set_needs_sync(is_durable_ &&
                            (append.is_last() || target.sent_chunk_count % kSyncIntervalChunkCount == 0));
      call.on_result = guard_callback(target.lifetime, [this, &target](const TransferResult& result) {
        handle_append_result(target, result);
      });
      call.is_obsolete = [observer = target.lifetime.observe()] { return observer.expired(); };
      context_.peers.start_call(target.address, std::move(call));
    }
  }

  void handle_append_result(Target& target, const TransferResult& result) {
    if (!on_written_ || target.state != TargetState::kWriting) return;
    target.last_event_time = elapsed_;
    if (result.is_unreachable) unreachable_worker_ids_.insert(target.address.worker_id());
    if (result.status.ok() && is_remote(target)) unreachable_worker_ids_.clear();
    if (!result.status.ok()) {
      target.state = TargetState::kFailed;
      last_error_ = result.status;
      avoided_worker_ids_.insert(target.address.worker_id());
      return start_targets();
    }
    // Repeating the chunks that a worker had accepted before it failed is no progress.
    size_t& furthest_chunk_count = furthest_chunk_counts_[target.address.worker_id()];
    target.acknowledgement_delays.push_back(elapsed_ - target.start_time);
    const size_t acknowledged_chunk_count = target.acknowledgement_delays.size();
    if (acknowledged_chunk_count > furthest_chunk_count) {
      furthest_chunk_count = acknowledged_chunk_count;
      last_progress_time_ = elapsed_;
    }
    if (acknowledged_chunk_count < chunks_.get_chunk_count()) return send_chunks(target);
    target.state = TargetState::kWritten;
    finish_if_complete();
  }

  void finish_if_complete() {
    proto::BlockRef block;
    std::set<std::string_view> domains;
    for (const Target& target : targets_) {
      if (target.state != TargetState::kWritten) continue;
      domains.insert(target.address.failure_domain());
      block.add_worker_ids(target.address.worker_id());
    }
    if (domains.size() < required_domain_count_) return;
    for (const Target& target : targets_) {
      if (is_stalled(target))
        context_.slow_targets.add_worker(target.address.worker_id(), context_.get_time());
    }
    *block.mutable_id() = to_block_id(key_);
    block.mutable_id()->set_grant(grant_);
    block.set_size_bytes(chunks_.get_size_bytes());
    block.set_crc32c(chunks_.get_cumulative_crc32c(chunks_.get_chunk_count() - 1));
    finish_write(std::move(block));
  }

  /// Whether this worker reaches no other one, so that another worker should repeat its attempt.
  bool is_isolated() const {
    if (context_.peers.get_local_worker_id() == 0 || unreachable_worker_ids_.empty()) return false;
    return std::ranges::none_of(targets_, [&](const Target& target) {
      if (!is_remote(target) || target.state == TargetState::kFailed ||
          unreachable_worker_ids_.contains(target.address.worker_id()))
        return false;
      return target.state == TargetState::kWritten || unreachable_worker_ids_.size() < kIsolationTargetCount;
    });
  }

  void check_stalls() {
    elapsed_ += kStallCheckInterval;
    if (is_isolated()) {
      return finish_write(make_error(ErrorCode::kUnavailable,
                                     "cannot store a block: no other worker has answered worker {} ({})",
                                     context_.peers.get_local_worker_id(), last_error_.message()));
    }
    const bool is_disk_full = last_error_.code() == ErrorCode::kResourceExhausted;
    const bool is_writing = std::ranges::count(targets_, TargetState::kWriting, &Target::state) > 0;
    // An attempt waits for a coordinator as long as necessary, also if it needs one to learn its targets.
    if (context_.peers.get_local_worker_id() != 0 && is_lookup_in_flight_ &&
        elapsed_ >= next_lookup_time_ + kLookupDelayThreshold) {
      last_progress_time_ += kStallCheckInterval;
    }
    if (elapsed_ - last_progress_time_ >= (is_disk_full && !is_writing ? kFullDiskTimeout : kWriteTimeout)) {
      return finish_write(make_error(is_disk_full ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable,
                                     "cannot store a block of {} bytes in {} failure domains: {}",
                                     chunks_.get_size_bytes(), required_domain_count_,
                                     last_error_.message()));
    }
    for (Target& target : targets_) {
      if (target.state == TargetState::kWriting && !target.is_lagging && hedge_count_ < kMaximumHedgeCount &&
          has_fallen_behind(target)) {
        target.is_lagging = true;
        ++hedge_count_;
      }
      if (is_stalled(target)) avoided_worker_ids_.insert(target.address.worker_id());
    }
    targets_.remove_if([&](const Target& target) {
      return target.state == TargetState::kFailed && elapsed_ - target.last_event_time >= kRetryInterval;
    });
    start_targets();
  }

  void finish_write(Result<proto::BlockRef> result) {
    timer_.cancel();
    std::exchange(on_written_, nullptr)(std::move(result));
  }

  TransferContext& context_;
  BlockKey key_;
  std::string grant_;
  ChunkSource chunks_;
  bool is_durable_;
  bool is_checkpoint_;
  size_t required_domain_count_;
  std::vector<std::string> required_labels_;
  std::vector<proto::WorkerAddress> preferred_targets_;
  BlockCallback on_written_;  ///< Empty once the write has finished.
  std::list<Target> targets_;
  std::map<uint32_t, size_t> furthest_chunk_counts_;  ///< By worker.
  std::set<uint32_t> avoided_worker_ids_;
  std::set<uint32_t> unreachable_worker_ids_;  ///< Since the latest acknowledgement of another worker.
  int hedge_count_ = 0;
  Status last_error_{ErrorCode::kUnavailable, "too few workers with the required labels answer"};
  Duration elapsed_{};
  Duration last_progress_time_{};
  Duration next_lookup_time_{};
  bool is_lookup_in_flight_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace

PendingOperation write_replicated_block(TransferContext& context, BlockWrite write,
                                        BlockCallback on_written) {
  return std::make_unique<ReplicatedWrite>(context, std::move(write), std::move(on_written));
}

}  // namespace lockstep::storage
