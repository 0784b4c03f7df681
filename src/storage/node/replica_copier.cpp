#include "storage/node/replica_copier.h"

#include "common/checksum.h"
#include "common/error_message.h"
#include "common/log.h"
#include "common/random.h"
#include "storage/format/containers.h"
#include "storage/transfer/block_download.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumActiveCopyCount = 4;
constexpr size_t kMaximumActiveBackgroundCopyCount = 2;
constexpr double kBackgroundBytesPerSecond = 50e6;

}  // namespace

void ReplicaCopier::add_copy(const wire::CopyBlock& command) {
  if (command.is_urgent()) {
    std::erase_if(background_commands_,
                  [key = to_block_key(command.block().id())](const wire::CopyBlock& queued) {
                    return to_block_key(queued.block().id()) == key;
                  });
  }
  (command.is_urgent() ? urgent_commands_ : background_commands_).push_back(command);
  start_queued_copies();
}

void ReplicaCopier::clear_queues() {
  urgent_commands_.clear();
  background_commands_.clear();
}

void ReplicaCopier::start_queued_copies() {
  for (; !urgent_commands_.empty() && active_copies_.size() < kMaximumActiveCopyCount;
       urgent_commands_.pop_front()) {
    start_copy(std::move(urgent_commands_.front()));
  }
  if (background_commands_.empty() || active_copies_.size() >= kMaximumActiveBackgroundCopyCount ||
      rate_limit_timer_.is_pending()) {
    return;
  }
  const auto size_bytes = static_cast<double>(background_commands_.front().block().size_bytes());
  rate_limit_timer_.start(from_seconds(size_bytes / kBackgroundBytesPerSecond),
                          [this] { start_queued_copies(); });
  start_copy(std::move(background_commands_.front()));
  background_commands_.pop_front();
}

void ReplicaCopier::start_copy(wire::CopyBlock command) {
  const BlockKey key = to_block_key(command.block().id());
  // The result of the copy in progress also answers this command.
  if (active_copies_.contains(key)) return;
  ActiveCopy& copy = active_copies_[key] = {std::move(command), {kTemporaryWriterId, generate_random_id()}};
  disk_thread_.expedite_deletion(key);
  disk_thread_.submit_task(
      [block = copy.command.block()](BlockStore& store) { return store.verify_complete_replica(block); },
      [this, &copy](const Status& status) { status.ok() ? finish_copy(copy, status) : download_copy(copy); });
}

void ReplicaCopier::download_copy(ActiveCopy& copy) {
  BlockDownload download{.block = copy.command.block(), .holders = to_vector(copy.command.sources())};
  download.store_window = [this, &copy](uint64_t offset, Payload window, StatusCallback on_stored) {
    store_window(copy, offset, std::move(window), std::move(on_stored));
  };
  copy.download = download_block(context_, std::move(download), [this, &copy](const Status& download_status) {
    disk_thread_.submit_task(
        [download_status, temporary_key = copy.temporary_key, key = to_block_key(copy.command.block().id()),
         sequence_number = copy.command.first_sequence_number()](BlockStore& store) {
          Status status = download_status.ok() ? store.install_copy(temporary_key, key, sequence_number)
                                               : download_status;
          store.delete_replica(temporary_key);
          return status;
        },
        [this, &copy](const Status& status) { finish_copy(copy, status); });
  });
}

void ReplicaCopier::store_window(ActiveCopy& copy, uint64_t offset, Payload window,
                                 StatusCallback on_stored) {
  copy.crc32c = compute_crc32c(window.bytes, offset == 0 ? 0 : copy.crc32c);
  wire::Append request;
  *request.mutable_id() = to_block_id(copy.temporary_key);
  request.set_offset(offset);
  request.set_crc32c(copy.crc32c);
  request.set_needs_sync((offset + window.bytes.size()) % kSyncIntervalBytes == 0);
  disk_thread_.submit_task(
      [request, window = std::move(window)](BlockStore& store) {
        if (request.offset() == 0) store.delete_replica(to_block_key(request.id()));
        PendingAppend append{request, window.bytes};
        store.append_group({&append, 1});
        return append.status;
      },
      std::move(on_stored));
}

void ReplicaCopier::finish_copy(ActiveCopy& copy, const Status& status) {
  const BlockKey key = to_block_key(copy.command.block().id());
  if (!status.ok())
    log_info("replica copy failed: block_id={} reason={:?}", format_block_key(key), status.message());
  wire::WorkerStorageReport report;
  wire::CopyResult& result = *report.add_copy_results();
  *result.mutable_id() = to_block_id(key);
  *result.mutable_error() = to_proto(status);
  on_report_(report);
  active_copies_.erase(key);
  start_queued_copies();
}

}  // namespace lockstep::storage
