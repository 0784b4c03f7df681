// A model of a worker's block store, which speaks storage_control.proto with the production catalog.
#pragma once

#include "proto/storage_control.pb.h"
#include "proto/worker.pb.h"
#include "simulation/model/world.h"
#include "storage/format/omitted_replicas.h"

namespace lockstep::simulation {

struct Replica {
  uint64_t size_bytes = 0;  ///< A stream record has one byte.
  uint64_t synced_size_bytes = 0;
  uint64_t first_sequence_number = 0;  ///< Of a stream segment.
  bool is_verified = true;
  bool is_corrupt = false;  ///< The store reports it as empty once it has read it.

  bool is_synced() const { return synced_size_bytes == size_bytes; }
};

enum class DiskFault { kNone, kFull, kError, kHang };

/// What outlives a worker process.
struct Disk {
  uint64_t disk_id = 0;
  std::map<storage::BlockKey, Replica> replicas;
  proto::WritePosition write_position;
  std::string omission_file;

  void drop_unsynced_writes();
};

class SimulatedBlockStore {
 public:
  using ReportSender = std::function<void(const storage::wire::WorkerStorageReport&)>;

  SimulatedBlockStore(World& world, WorkerId worker_id, Disk& disk, const Lifetime& process,
                      ReportSender send_report);
  ~SimulatedBlockStore() { world_.running_stores.erase(worker_id_); }

  void send_inventory();
  void handle_command(const storage::wire::WorkerStorageCommand& command);

  bool is_reachable_from(MachineId machine) const;
  /// The fault ends after `duration`, or with the worker's process. It includes a model of the DiskWatchdog.
  void start_disk_fault(DiskFault fault, Duration duration);
  /// Runs `action` at once or, if `owner` still exists then, when the disk no longer hangs.
  void run_on_disk(const Lifetime& owner, Action action);
  Status get_write_status() const;

  /// Returns null unless the replica is intact and the disk can be read.
  const Replica* find_replica(storage::BlockKey key) const;
  /// Reads the replica, and reports it if it is corrupt.
  void detect_corruption(storage::BlockKey key);
  void scrub_replicas();
  void write_replica(storage::BlockKey key, const Replica& replica);
  void delete_replica(storage::BlockKey key);

  bool is_writer_fenced(uint64_t stream_writer_id) const {
    return fenced_stream_writers_.contains(stream_writer_id);
  }
  /// Returns false if the writer is fenced or `target` names another incarnation.
  bool append_record(const storage::wire::SegmentReplica& target, storage::BlockKey key,
                     uint64_t stream_writer_id, uint64_t sequence_number);
  /// Returns whether the appended records are acknowledged.
  bool sync_segment(const storage::wire::SegmentReplica& target, storage::BlockKey key,
                    uint64_t stream_writer_id);

 private:
  void execute_command(const storage::wire::WorkerStorageCommand& command);
  void execute_omission_command(const storage::wire::OmissionCommand& command);
  storage::wire::Inventory get_identity() const;
  void verify_omitted_replica(storage::BlockKey key);
  void reset_verification();
  void report_disk_status();
  bool accepts_writer(const storage::wire::SegmentReplica& target, uint64_t stream_writer_id) const;
  storage::wire::Replica describe_replica(storage::BlockKey key) const;
  void report_replica(storage::BlockKey key);
  void copy_block(const storage::wire::CopyBlock& command);
  void fence_segment(const storage::wire::FenceSegment& command);

  World& world_;
  WorkerId worker_id_;
  Disk& disk_;
  Lifetime lifetime_;
  ReportSender send_report_;
  uint64_t incarnation_;
  std::set<uint64_t> fenced_stream_writers_;
  storage::OmittedReplicas omitted_replicas_ = storage::OmittedReplicas::parse_file(disk_.omission_file);
  DiskFault fault_ = DiskFault::kNone;
  TimePoint fault_end_time_;
  Status disk_status_;
};

/// Returns null unless the worker is running and can exchange data with `source`.
SimulatedBlockStore* find_reachable_store(World& world, MachineId source, WorkerId worker_id);

}  // namespace lockstep::simulation
