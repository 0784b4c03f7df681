#pragma once

#include <set>

#include "common/identifiers.h"
#include "worker/core/gang_host.h"

namespace lockstep {

class GangMachine;

/// The I/O of a WorkerMachine. No function calls a handle_ function of the machine before it returns.
class WorkerHost {
 public:
  virtual ~WorkerHost() = default;

  /// Closes the current connection without a further event, and connects to a coordinator after `delay`.
  /// Leads to handle_connected or handle_disconnected.
  virtual void connect_to_coordinator(size_t coordinator_index, Duration delay) = 0;
  virtual void send_to_coordinator(const proto::WorkerMessage& message) = 0;
  virtual void send_datagram_to_coordinator(size_t coordinator_index, const proto::Datagram& datagram) = 0;
  virtual void send_datagram_to_worker(const proto::WorkerAddress& address,
                                       const proto::Datagram& datagram) = 0;
  /// Returns the bytes that this machine has received from other machines, modulo 2^32.
  virtual uint32_t count_received_bytes() = 0;
  /// Returns for how long the worker's control thread has waited for a CPU since its start.
  virtual Duration get_run_queue_time() { return {}; }
  /// Returns the targets from whose machines any process of this one has received data within
  /// kSignOfLifeDuration, and those on this machine that are not stopped.
  virtual std::set<WorkerId> find_signs_of_life(const proto::SilenceQuery& /*query*/) { return {}; }

  /// Passes the delivery rate to each peer to add_measurement. Cancels the previous call's measurements.
  virtual void measure_throughput(std::vector<proto::WorkerAddress> peers) = 0;
  /// Calibrates the CPU and the disk. Leads to handle_machine_measured.
  virtual void measure_machine() = 0;

  /// A leader has accepted this worker, or the connection to that leader has ended.
  virtual void handle_registration_changed(bool is_registered) = 0;
  virtual void handle_storage_command(const proto::StorageCommand& command) = 0;
  /// Stores RegisterWorker.write_position for later incarnations, in the background.
  virtual void persist_write_position(const proto::WritePosition& position) = 0;

  /// Fetches the stage's program in the background, and keeps it until release_job.
  virtual void prefetch_program(const proto::DefineStage& /*definition*/) {}
  /// `gang` owns the result.
  virtual std::unique_ptr<GangHost> create_gang_host(GangMachine& gang) = 0;
  /// Leads to handle_task_finished, usually after handle_task_started.
  virtual void start_task(proto::LaunchTask launch, std::shared_ptr<const proto::DefineStage> definition) = 0;
  /// Ends a task that has been started and has not finished. Leads to handle_task_finished. Idempotent.
  virtual void kill_task(AttemptId attempt_id) = 0;
  /// Asks a running instance of a stateful service to empty its state directory and return, and kills any
  /// other task. Idempotent.
  virtual void relocate_service(AttemptId attempt_id) { kill_task(attempt_id); }
  /// Stops the job's idle executors.
  virtual void release_job(JobId job_id) = 0;
};

}  // namespace lockstep
