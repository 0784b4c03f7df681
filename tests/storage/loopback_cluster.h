// A catalog, storage services and clients in one process, on real sockets and files.
#pragma once

#include <future>
#include <thread>

#include "storage/client/storage_client.h"
#include "storage/node/storage_service.h"
#include "storage/test_catalog.h"
#include "support/temporary_directory.h"

namespace lockstep::storage {

inline constexpr std::string_view kTestDataKey = "0123456789abcdef0123456789abcdef";

/// Its loop runs on a background thread. All functions block, and are called on other threads.
class LoopbackCluster {
 public:
  explicit LoopbackCluster(uint32_t worker_count, uint64_t quota_bytes = 0,
                           uint64_t compaction_block_count = UINT64_MAX,
                           uint64_t resident_dataset_count = UINT32_MAX);
  ~LoopbackCluster();

  void start_worker(uint32_t worker_id,
                    Duration disk_probe_interval = StorageServiceOptions().disk_probe_interval);
  /// With `notifies_catalog` false, the catalog has not noticed the failure yet.
  void stop_worker(uint32_t worker_id, bool notifies_catalog = true);
  /// Replaces the worker by a port that accepts connections and never answers, like a paused process.
  void silence_worker(uint32_t worker_id);
  /// Replaces the worker by a port that drops each connection's first packet, like a cut link.
  void cut_off_worker(uint32_t worker_id);
  /// Blocks the disk thread of the worker until the result is destroyed.
  std::promise<void> hang_disk(uint32_t worker_id);
  void fail_over_catalog();
  MemoryDatabase back_up_metadata();
  void restore_metadata(const MemoryDatabase& backup);
  /// Changes the store without the catalog's knowledge, as a corrupt disk does.
  void overwrite_metadata(const PutOperation& put);

  std::unique_ptr<StorageClient> create_client(const std::string& user = "alice");
  /// Returns a function that delivers the latest request again, as a client does whose response was lost.
  Callback capture_last_request();
  /// Runs `work` on the loop's thread.
  void use_catalog(const std::function<void(StorageCatalog&)>& work);
  double get_metric(const std::string& name);

  Result<proto::BlockRef> write_block(uint32_t worker_id, BlockWrite write);
  SectionPage read_sections(uint32_t worker_id, const proto::Manifest& manifest,
                            const std::vector<uint64_t>& keys = {}, uint64_t cursor = 0);
  Status fetch_program_file(uint32_t worker_id, const proto::ProgramFile& file, uint32_t holder_id);

  std::filesystem::path get_directory(uint32_t worker_id) const;
  std::filesystem::path get_program_path(uint32_t worker_id) const;
  std::vector<std::filesystem::path> list_block_files(uint32_t worker_id) const;
  size_t count_block_files() const;

 private:
  struct Worker {
    proto::WorkerAddress address;
    std::unique_ptr<StorageService> service;
    std::shared_ptr<void> silent_listener;
  };

  template <typename Outcome, typename Start>
  Outcome run_operation(const Start& start);
  void connect_worker(Worker& worker);
  void apply_effects();

  TemporaryDirectory directory_;
  uint32_t worker_count_;
  uint64_t quota_bytes_;
  const CatalogOptions catalog_options_;
  EventLoop loop_;
  MemoryDatabase database_;
  TransactionWriter transaction_writer_{0, 0};
  std::unique_ptr<StorageCatalog> catalog_;
  std::map<uint32_t, Worker> workers_;
  std::map<uint64_t, StorageClientOptions::ResponseCallback> response_callbacks_;
  uint64_t last_request_id_ = 0;
  uint64_t generation_ = 0;
  std::pair<StorageCaller, proto::StorageRequest> last_request_;
  Timer timer_{loop_};
  std::thread thread_;
};

/// Polls `condition`, and returns false after 30 s.
bool wait_until(const std::function<bool()>& condition);

/// Returns reproducible bytes that differ for each `seed`.
std::string generate_content(size_t size_bytes, uint64_t seed = 1);

}  // namespace lockstep::storage
