// A seeded one-thread simulation of a stream: the production catalog, writer and block stores under faults.
#pragma once

#include <random>

#include "storage/client/segment_writer.h"
#include "storage/memory_disk.h"
#include "storage/node/block_store.h"
#include "storage/test_catalog.h"

namespace lockstep::storage {

class StreamSimulation {
 public:
  /// `event_counts` receives the numbers of faults and of rare branches.
  StreamSimulation(uint64_t seed, std::map<std::string, size_t>& event_counts);

  /// Writes under random faults, seals the stream and lets the cluster heal.
  void run_workload();
  /// Writes, and then crashes the writer and the leader and gives every worker a snapshot of its disk, which
  /// exceeds the replication factor. Fails if the stream then lacks acknowledged records without an error.
  Status check_rollback_of_all_disks();
  /// Checks that the stream has each record once, in order, up to at least the last acknowledged one, that
  /// each segment has exactly two intact and durable replicas, and that no other file is left.
  Status check_stream();

 private:
  struct Worker {
    MemoryDisk disk;
    MemoryDisk old_disk;
    BlockStoreOptions options;
    std::optional<BlockStore> store;  ///< Empty while the worker is down.
    bool is_connected = false;
    uint64_t connection_number = 0;
    TimePoint resume_time;  ///< It is paused until then.
    TimePoint pause_time;
  };

  using Event = std::function<void()>;

  bool draw_chance(double probability);
  Duration draw_duration(Duration maximum);
  void schedule_event(Duration delay, Event event);
  /// Delivers the messages of one `channel` in order, and not before `earliest_time`.
  void send_message(const std::string& channel, TimePoint earliest_time, Event on_delivered);
  void run_steps(Duration duration, const Event& on_step);

  void fail_over_catalog();
  void apply_catalog_effects();
  void execute_transaction(const Transaction& transaction);
  void send_request(const wire::CatalogRequest& request,
                    std::function<void(const wire::CatalogResponse&)> on_response);
  void deliver_request(uint64_t request_id);

  void start_worker(uint32_t worker_id);
  void connect_worker(uint32_t worker_id);
  void crash_worker(uint32_t worker_id);
  void send_report(uint32_t worker_id, const wire::WorkerStorageReport& report);
  void execute_command(uint32_t worker_id, const wire::WorkerStorageCommand& command);
  Status copy_block(BlockStore& store, const wire::CopyBlock& copy);
  std::optional<std::string> read_replica(uint32_t worker_id, const proto::BlockRef& block);

  void replace_writer();
  void append_batch();
  void poll_writer();
  void execute_append(const WriterEffects::Append& append, uint64_t writer_number);
  void inject_fault();
  void create_stream();
  void seal_stream();

  std::mt19937_64 random_engine_;
  std::map<std::string, size_t>& event_counts_;
  TimePoint now_;
  std::multimap<TimePoint, Event> events_;
  std::map<std::string, TimePoint> last_delivery_times_;

  MemoryDatabase database_;
  TransactionWriter transaction_writer_{0, 0};
  std::unique_ptr<StorageCatalog> catalog_;
  uint64_t leader_number_ = 0;
  std::map<uint64_t, std::pair<wire::CatalogRequest, std::function<void(const wire::CatalogResponse&)>>>
      requests_;
  uint64_t last_request_id_ = 0;

  std::map<uint32_t, Worker> workers_;
  bool has_lost_disk_ = false;  ///< The stream survives the loss of one disk.

  std::optional<SegmentWriter> writer_;
  uint64_t writer_number_ = 0;
  uint64_t writer_request_id_ = 0;
  TimePoint writer_resume_time_;
  uint64_t next_sequence_number_ = 0;
  uint64_t acknowledged_sequence_number_ = 0;
};

}  // namespace lockstep::storage
