#include "storage/node/storage_node.h"

#include "common/error_message.h"
#include "common/log.h"
#include "storage/transfer/part_merge.h"

namespace lockstep::storage {
namespace {

/// The cost of new files is negligible for checkpoints that are further apart.
constexpr Duration kSpareCheckInterval = std::chrono::seconds(5);
constexpr Duration kScrubInterval = std::chrono::minutes(2);
constexpr uint64_t kScrubBudgetBytes = uint64_t{32} << 20;
constexpr double kVerificationBytesPerSecond = 50e6;
/// Beyond it, the oldest unanswered lookup fails.
constexpr size_t kMaximumLookupCount = 4096;

proto::StorageReport make_report_envelope(const wire::WorkerStorageReport& report) {
  proto::StorageReport envelope;
  envelope.set_body(report.SerializeAsString());
  return envelope;
}

}  // namespace

StorageNode::StorageNode(EventLoop& loop, const StorageServiceOptions& options, std::unique_ptr<Disk> disk,
                         BlockStore store, ReportSender send_report)
    : loop_(loop),
      send_report_(std::move(send_report)),
      disk_(std::move(disk)),
      context_{.peers = {loop, options.data_key, options.link_monitor},
               .send_lookup = std::bind_front(&StorageNode::add_lookup, this)},
      range_server_(loop, store.get_files()),
      disk_thread_(loop, std::move(store), std::bind_front(&StorageNode::send_report, this)),
      copier_(context_, disk_thread_, std::bind_front(&StorageNode::send_report, this)),
      transfer_server_(loop, std::bind_front(&StorageNode::handle_transfer, this)),
      scrub_timer_(loop) {
  context_.peers.set_local_worker(options.worker_id, std::bind_front(&StorageNode::handle_transfer, this));
  spare_timer_.start_periodic(kSpareCheckInterval, [this] {
    disk_thread_.submit_work([](BlockStore& blocks) {
      blocks.get_files().remove_idle_spares();
      blocks.report_disk_usage();
    });
  });
  scrub_timer_.start_periodic(kScrubInterval, [this] {
    disk_thread_.submit_work([](BlockStore& blocks) {
      blocks.scrub_replicas(kScrubBudgetBytes);
      std::ignore = blocks.store_omitted_replicas();
    });
  });
}

void StorageNode::handle_coordinator_connected(uint64_t connection_number) {
  copier_.clear_queues();
  // The catalog counts the replicas of the new inventory, so no earlier deletion may follow it.
  disk_thread_.cancel_deletions();
  // The reports that precede the inventory keep the previous connection's number, and are dropped.
  const auto pages = std::make_shared<std::vector<wire::WorkerStorageReport>>();
  disk_thread_.submit_work([pages](BlockStore& store) { *pages = store.make_inventory(); },
                           [this, pages, connection_number] {
                             connection_number_ = connection_number;
                             for (const wire::WorkerStorageReport& page : *pages) send_report(page);
                           });
  lookup_connection_number_ = connection_number;
  for (const auto& [lookup_id, entry] : lookups_) send_lookup(entry.first);
}

void StorageNode::handle_command(const proto::StorageCommand& envelope) {
  wire::WorkerStorageCommand command;
  if (!command.ParseFromString(envelope.body())) return log_error("a storage command is malformed");
  if (command.resets_verification())
    disk_thread_.submit_work([](BlockStore& store) { store.reset_verification(); });
  for (const proto::BlockId& id : command.deletions()) disk_thread_.submit_deletion(to_block_key(id));
  for (const wire::OmissionCommand& omission : command.omissions()) {
    const auto reports = std::make_shared<std::vector<wire::WorkerStorageReport>>();
    disk_thread_.submit_work(
        [reports, omission](BlockStore& store) { *reports = store.execute_omission_command(omission); },
        [this, reports] {
          for (const wire::WorkerStorageReport& report : *reports) send_report(report);
          if (!std::exchange(is_verifying_omitted_replicas_, true)) verify_omitted_replicas();
        });
  }
  // Each command is a task of its own, so that appends interleave with a long list.
  for (const proto::BlockId& id : command.probes()) {
    disk_thread_.expedite_deletion(to_block_key(id));
    disk_thread_.submit_work([key = to_block_key(id)](BlockStore& store) { store.probe_replica(key); });
  }
  for (const wire::CopyBlock& copy : command.copies()) copier_.add_copy(copy);
  for (const wire::FenceSegment& fence : command.fences()) {
    disk_thread_.expedite_deletion(to_block_key(fence.id()));
    disk_thread_.submit_work([fence](BlockStore& store) { store.fence_segment(fence); });
  }
  for (const wire::LookupResult& result : command.lookup_results()) {
    if (const auto entry = lookups_.extract(result.lookup_id())) entry.mapped().second(result);
  }
  for (const wire::MergeParts& merge : command.merges()) start_merge(merge);
  for (const proto::BlockRef& block : command.index_reads()) send_index_content(block);
}

void StorageNode::verify_omitted_replicas() {
  const auto cost_bytes = std::make_shared<uint64_t>();
  disk_thread_.submit_work([cost_bytes](BlockStore& store) { *cost_bytes = store.verify_omitted_replica(); },
                           [this, cost_bytes] {
                             is_verifying_omitted_replicas_ = *cost_bytes > 0;
                             if (!is_verifying_omitted_replicas_) return;
                             verification_timer_.start(
                                 from_seconds(static_cast<double>(*cost_bytes) / kVerificationBytesPerSecond),
                                 [this] { verify_omitted_replicas(); });
                           });
}

void StorageNode::send_index_content(const proto::BlockRef& block) {
  const auto report = std::make_shared<wire::WorkerStorageReport>();
  const auto read_replica = [report, block](BlockStore& store) {
    wire::IndexContent& answer = *report->add_index_contents();
    *answer.mutable_id() = block.id();
    std::string content(block.size_bytes(), '\0');
    const auto file = store.get_files().open_file(to_block_key(block.id()), OpenMode::kRead);
    if (file.ok() &&
        (*file)->read_range(kBlockHeaderSizeBytes, std::as_writable_bytes(std::span(content))).ok())
      answer.set_content(std::move(content));
  };
  disk_thread_.submit_work(read_replica, [this, report] { send_report(*report); });
}

void StorageNode::start_merge(const wire::MergeParts& command) {
  Result<PendingOperation> merge =
      merge_parts(context_, command, std::bind_front(&StorageNode::finish_merge, this, command.writer_id()));
  if (!merge.ok()) return finish_merge(command.writer_id(), merge.status());
  merges_[command.writer_id()] = std::move(*merge);
}

void StorageNode::finish_merge(uint64_t writer_id, const Result<proto::Part>& part) {
  wire::WorkerStorageReport report;
  wire::MergeResult& result = *report.add_merge_results();
  result.set_writer_id(writer_id);
  if (part.ok()) {
    *result.mutable_part() = *part;
  } else {
    log_info("block merge failed: reason={:?}", part.status().message());
    *result.mutable_error() = to_proto(part.status());
  }
  send_report(report);
  merges_.erase(writer_id);
}

void StorageNode::handle_transfer(const wire::TransferRequest& request, Payload payload,
                                  TransferCallback on_result) {
  switch (request.request_case()) {
    case wire::TransferRequest::kAppend:
      if (request.append().id().writer_id() == kTemporaryWriterId) {
        return on_result({make_error(ErrorCode::kInvalidArgument, "a block's writer_id must not be 0")});
      }
      return disk_thread_.submit_append(
          request.append(), std::move(payload),
          [on_result = std::move(on_result)](Status status) { on_result({std::move(status)}); });
    case wire::TransferRequest::kRead:
      return range_server_.serve_read(request.read(), std::move(on_result));
    case wire::TransferRequest::kVerify:
      verify_replica(to_block_key(request.verify()));
      return on_result({});
    case wire::TransferRequest::kPing:
      return on_result({});
    case wire::TransferRequest::REQUEST_NOT_SET:
      return on_result({make_error(ErrorCode::kInvalidArgument, "the storage request has an unknown type")});
  }
}

void StorageNode::verify_replica(BlockKey key) {
  if (!queued_verifications_.insert(key).second) return;
  disk_thread_.submit_task([key](BlockStore& store) { return store.verify_replica(key).status(); },
                           [this, key](const Status&) { queued_verifications_.erase(key); });
}

void StorageNode::add_lookup(wire::Lookup lookup, LookupCallback on_result) {
  if (lookups_.size() == kMaximumLookupCount) {
    loop_.post([on_dropped = std::move(lookups_.extract(lookups_.begin()).mapped().second)] {
      on_dropped(make_error(ErrorCode::kUnavailable, "no coordinator answers"));
    });
  }
  lookup.set_lookup_id(++last_lookup_id_);
  send_lookup(lookup);
  lookups_.try_emplace(last_lookup_id_, std::move(lookup), std::move(on_result));
}

void StorageNode::send_lookup(const wire::Lookup& lookup) {
  wire::WorkerStorageReport report;
  *report.add_lookups() = lookup;
  send_report_(lookup_connection_number_, make_report_envelope(report));
}

void StorageNode::send_report(const wire::WorkerStorageReport& report) {
  send_report_(connection_number_, make_report_envelope(report));
}

}  // namespace lockstep::storage
