// A worker's block store, its storage port and its access to other workers' blocks.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "health/link_monitor.h"
#include "net/event_loop.h"
#include "proto/runtime.pb.h"
#include "proto/storage.pb.h"
#include "storage/node/disk_meter.h"
#include "storage/transfer/block_write.h"

namespace lockstep {

struct StorageServiceOptions {
  std::string cluster_id;  ///< A directory of another cluster is refused.
  uint32_t worker_id = 0;
  std::filesystem::path directory;  ///< Created if necessary, and used by nothing else.
  std::string listen_host;
  uint16_t port = 0;  ///< 0 selects a free port.
  std::string data_key;
  uint64_t quota_bytes = 0;  ///< 0: limited only by the file system.
  /// Sends a report to the coordinator, in call order. Called only while the coordinator is connected.
  std::function<void(proto::StorageReport)> send_report;
  LinkMonitor* link_monitor = nullptr;  ///< Outlives the service. If it is null, no peer is probed.
  /// The disk counts as failed after two errors in a row, or four of these intervals without an answer.
  Duration disk_probe_interval = std::chrono::seconds(5);
};

/// The outcome of a proto::Read.
struct SectionPage {
  /// kUnavailable: no replica of a block answers. kDataLoss: its replicas are missing or corrupt.
  Status status;
  uint32_t suspect_worker_id = 0;  ///< After an error: the holder that failed last, or 0.
  proto::Reply reply;              ///< Has `sections` and `next_cursor`.
  FileDescriptor memory_file;      ///< Invalid if the sections are empty.
};

/// Used on the thread of the worker's loop, where all callbacks run. No call blocks. Destroying a returned
/// operation cancels it, and must precede the destruction of the service.
class StorageService {
 public:
  /// Lists the directory and listens on the storage port.
  static Result<std::unique_ptr<StorageService>> start(EventLoop& loop, StorageServiceOptions options);
  virtual ~StorageService() = default;

  virtual uint16_t get_port() const = 0;

  /// Call after each WorkerAccepted. The service then reports its inventory.
  virtual void handle_coordinator_connected() = 0;
  virtual void handle_coordinator_disconnected() = 0;
  virtual void handle_command(const proto::StorageCommand& command) = 0;

  /// Stores a new block. Fails with kResourceExhausted after 10 s of full disks, and with kUnavailable
  /// after 60 s without enough replica targets or when no other worker is reachable. The catalog deletes
  /// the blocks of cancelled writes.
  [[nodiscard]] virtual PendingOperation write_block(BlockWrite write, BlockCallback on_written) = 0;

  /// Reads one page of the sections of `manifest` that have one of `keys`, as proto::Read specifies.
  /// Empty `keys` select all sections, by ascending key. `manifest` and `keys` are used only during the call.
  /// `cursor` is 0 or a page's next_cursor. With section tables, a page other than the last can be empty.
  [[nodiscard]] virtual PendingOperation read_sections(const proto::Manifest& manifest,
                                                       std::span<const uint64_t> keys, uint64_t cursor,
                                                       std::function<void(SectionPage)> on_read) = 0;

  /// Creates `path` atomically and without fsync, with the verified content and the mode of `file`, and
  /// offers it to other workers. Tries the local store, then `holders` in order, then the block's replicas.
  /// A holder that is itself fetching the file answers when it has finished.
  [[nodiscard]] virtual PendingOperation fetch_program_file(const proto::ProgramFile& file,
                                                            std::vector<proto::WorkerAddress> holders,
                                                            std::filesystem::path path,
                                                            std::function<void(Status)> on_fetched) = 0;
  /// Serves `path` to the workers that fetch a file with this `sha256`, for as long as `path` exists.
  virtual void offer_program_file(std::string sha256, std::filesystem::path path) = 0;

  /// Returns what the writes since the previous call show.
  virtual DiskSpeed take_disk_speed() = 0;
  /// Runs `work` on the thread that blocks on the disk, in call order.
  virtual void run_on_disk_thread(Callback work) = 0;
};

}  // namespace lockstep
