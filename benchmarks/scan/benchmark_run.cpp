#include "scan/benchmark_run.h"

#include <cmath>
#include <csignal>
#include <future>
#include <set>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/job/cluster_session.h"
#include "ptycho/pipeline/live_scan.h"
#include "ptycho/pipeline/pipeline_job.h"
#include "scan/memory_monitor.h"

namespace lockstep::ptycho {
namespace {

constexpr double kBytesPerSecondPerSender = 0.7e9;
constexpr Duration kLiveObservationInterval = std::chrono::milliseconds(100);
constexpr double kTriggerDelaySeconds = 0.5;

Duration get_request_timeout(const RunOptions& options) {
  // An external fault may stop every coordinator for minutes.
  return options.has_external_fault ? std::chrono::minutes(5) : ClientOptions().request_timeout;
}

bool has_running_gang(const JobInfo& job) {
  const std::vector<AttemptInfo>& attempts = job.stages.back().attempts;
  return !attempts.empty() && attempts.back().state == AttemptState::kRunning;
}

/// Returns the worker's ID.
Result<uint32_t> destroy_gang_worker(Client& client, const JobInfo& job) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  const std::vector<ProcessInfo>& ranks = job.stages.back().attempts.back().ranks;
  for (const WorkerInfo& worker : cluster.workers) {
    if (ranks.empty() || worker.worker_id != ranks[ranks.size() / 2].worker_id || worker.pid == 0) continue;
    if (::kill(static_cast<int>(worker.pid), SIGKILL) != 0) return make_errno_error("cannot kill a worker");
    std::error_code error;  // The worker's processes may create files until the signal arrives.
    std::filesystem::remove_all(worker.data_directory, error);
    return worker.worker_id;
  }
  return make_error(ErrorCode::kFailedPrecondition, "job {} has no running worker to kill", job.job_id);
}

/// Moves the time by which the senders were late from the first phase to a phase of its own.
void add_sender_lag(ScanMeasurement& scan) {
  PhaseSeconds& phases = scan.result->phase_seconds;
  const double lag_seconds =
      std::clamp(scan.sent.report.end_time - scan.scheduled_end_time, 0.0, phases.front().second);
  phases.front().second -= lag_seconds;
  phases.insert(phases.begin(), {"sender_lag", lag_seconds});
}

class WorkloadRun {
 public:
  WorkloadRun(Client& client, const Workload& workload, const RunOptions& options, SpeedTrace speed_trace)
      : client_(client),
        workload_(workload),
        options_(options),
        speed_trace_(std::move(speed_trace)),
        pipeline_{.name = generate_unique_name("bench"),
                  .reconstruction = workload.reconstruction,
                  .concurrent_scan_count = options.concurrent_scan_count} {
    pipeline_.gateway_labels = options.gateway_labels;
    pipeline_.gateway.socket_type = workload.socket_type;
    for (uint32_t index = 0; index < options.sender_hosts.size(); ++index) {
      pipeline_.detector_addresses.push_back(get_sender_address(options.sender_hosts[index], index));
    }
  }

  Status start_pipeline(const Simulators& simulators) {
    std::error_code error;  // The writes report an unusable directory.
    const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
    const std::filesystem::path probe_path = directory / (pipeline_.name + ".npy");
    const std::filesystem::path position_path = directory / (pipeline_.name + ".csv");
    std::map<std::string, std::string> position_files;
    if (workload_.simulations.front().position_seed) {
      pipeline_.positions = position_path;
      LOCKSTEP_RETURN_IF_ERROR(
          replace_file_content(position_path, format_position_table(*simulators.front())));
    } else if (workload_.reconstructs) {
      pipeline_.positions = fmt::format("{}.csv", kSeriesPlaceholder);
      for (size_t index = 0; index < simulators.size(); ++index)
        position_files[fmt::format("{}.csv", index + 1)] = format_position_table(*simulators[index]);
    }
    LOCKSTEP_RETURN_IF_ERROR(write_probe_file(probe_path, simulators.front()->get_initial_probe()));
    pipeline_.reconstruction.probe_path = probe_path;
    const Result<JobId> job_id = submit_pipeline(client_, pipeline_, std::move(position_files));
    for (const auto& path : {probe_path, position_path}) std::filesystem::remove(path, error);
    LOCKSTEP_ASSIGN_OR_RETURN(job_id_, job_id);
    ProgressLine progress;
    LOCKSTEP_RETURN_IF_ERROR(wait_for_pipeline_start(client_, pipeline_, job_id_, progress));
    progress.print_message("waiting for the senders to generate their frames");
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client_, pipeline_.name).read_state());
    return arm_senders(options_.sender_hosts, workload_,
                       pipeline_.subscribes() ? state.gateways.size() / pipeline_.get_socket_count() : 1);
  }

  Result<std::vector<ScanMeasurement>> measure_scans() {
    const double start_time = std::max(options_.start_time, get_unix_time() + kTriggerDelaySeconds);
    auto sending = std::async(std::launch::async,
                              [&] { return trigger_senders(options_.sender_hosts, workload_, start_time); });
    std::vector<ScanMeasurement> scans(workload_.scans.size());
    std::vector<std::future<Status>> receiving(scans.size());
    for (size_t index = 0; index < receiving.size(); ++index) {
      receiving[index] = std::async(std::launch::async,
                                    [&, index] { return measure_scan(index, start_time, scans[index]); });
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<SentScan> sent_scans, sending.get());
    for (size_t index = 0; index < scans.size(); ++index) {
      scans[index].error = receiving[index].get();
      LOCKSTEP_RETURN_IF_ERROR(check_interruption());
      if (!scans[index].error.ok()) scans[index].result.reset();
      scans[index].sent = sent_scans.at(index);
      if (scans[index].result) add_sender_lag(scans[index]);
    }
    return scans;
  }

  Status delete_jobs_and_scans() {
    if (job_id_ == JobId()) return {};
    return delete_pipeline_and_scans(client_, pipeline_.name, job_id_);
  }

 private:
  Status wait_for_seal(ScanStatus& scan) {
    return wait_until([&]() -> Result<bool> {
      LOCKSTEP_RETURN_IF_ERROR(get_pipeline_job(client_, job_id_).status());
      Result<ScanStatus> current = read_scan_status(client_, scan.name);
      if (current.status().code() == ErrorCode::kNotFound) return false;
      LOCKSTEP_ASSIGN_OR_RETURN(scan, std::move(current));
      if (!scan.error.empty()) return make_error(ErrorCode::kInternal, "{}: {}", scan.name, scan.error);
      return workload_.reconstructs ? scan.is_submitted() : scan.seal_time > 0;
    });
  }

  Result<std::unique_ptr<SpeedReplay>> start_speed_replay(JobId job_id) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client_.get_cluster());
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client_.get_job(job_id));
    return SpeedReplay::start(speed_trace_, cluster.workers, job.stages.back().attempts.back(),
                              workload_.simulations.front().seed);
  }

  bool is_live() const {
    return workload_.reconstruction.parameters.solver.window.schedule == ScheduleKind::kLive;
  }

  Status observe_solver(const JobInfo& job, AttemptRecorder& recorder, ScanMeasurement& scan) {
    recorder.observe_job(job);
    if (is_live()) LOCKSTEP_RETURN_IF_ERROR(record_preview(client_, job, scan.previews));
    if (!options_.kill_round || scan.killed_worker_id ||
        job.stages.back().progress.completed_count < *options_.kill_round)
      return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job_with_ranks, client_.get_job(job.job_id));
    recorder.observe_job(job_with_ranks);
    LOCKSTEP_ASSIGN_OR_RETURN(scan.killed_worker_id, destroy_gang_worker(client_, job_with_ranks));
    return {};
  }

  /// Only the live schedule has rounds before the scan's end.
  Status wait_for_scan_end(AttemptRecorder& recorder, ScanMeasurement& scan) {
    JobId job_id;
    TimePoint next_time = Clock::now();
    return wait_until([&]() -> Result<bool> {
      if (get_unix_time() >= scan.scheduled_end_time) return true;
      if (!is_live() || Clock::now() < next_time) return false;
      next_time = Clock::now() + kLiveObservationInterval;
      if (job_id == JobId()) {
        if (const Result<ScanStatus> status = read_scan_status(client_, scan.stored.name); status.ok())
          job_id = status->job_id;
        return false;
      }
      LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client_.wait_for_job(job_id, {}));
      LOCKSTEP_RETURN_IF_ERROR(observe_solver(job, recorder, scan));
      return false;
    });
  }

  Result<ScanResult> wait_for_image(AttemptRecorder recorder, ScanMeasurement& scan) {
    LOCKSTEP_ASSIGN_OR_RETURN(SubmittedScan submitted, read_submitted_scan(client_, scan.stored));
    submitted.end_time = scan.scheduled_end_time;
    ProgressLine progress;
    const JobObserver show_progress = make_progress_observer(progress);
    std::unique_ptr<SpeedReplay> replay;
    const auto observe_job = [&](const JobInfo& job) -> Status {
      if (!speed_trace_.empty() && !replay && has_running_gang(job)) {
        LOCKSTEP_ASSIGN_OR_RETURN(replay, start_speed_replay(job.job_id));
      }
      LOCKSTEP_RETURN_IF_ERROR(observe_solver(job, recorder, scan));
      return show_progress(job);
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, wait_for_success(client_, submitted.job_id, observe_job));
    Result<ScanResult> result = read_scan_result(client_, submitted, job);
    if (result.ok() && !options_.output_path.empty()) {
      LOCKSTEP_RETURN_IF_ERROR(write_result_files(options_.output_path, *result, "lockstep bench"));
      scan.scan_to_file_seconds = get_unix_time() - scan.scheduled_end_time;
    }
    if (replay) {
      LOCKSTEP_ASSIGN_OR_RETURN(scan.replayed_workers, replay->stop());
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job_with_ranks, client_.get_job(job.job_id));
    recorder.observe_job(job_with_ranks);
    scan.attempts = recorder.get_attempts();
    return result;
  }

  Status wait_for_final_image(AttemptRecorder recorder, ScanMeasurement& scan) {
    LOCKSTEP_RETURN_IF_ERROR(wait_for_seal(scan.stored));
    // The frames of a gateway that was unreachable lead to another version of the image.
    ProgressLine progress;
    for (bool has_new_version = true; has_new_version;) {
      Result<ScanResult> result = wait_for_image(std::exchange(recorder, {}), scan);
      if (result.status().code() == ErrorCode::kDefectiveNode) {
        LOCKSTEP_ASSIGN_OR_RETURN(const bool has_next_job,
                                  wait_for_next_job(client_, scan.stored, result.status(), progress));
        if (has_next_job) continue;
      }
      LOCKSTEP_ASSIGN_OR_RETURN(scan.result, std::move(result));
      LOCKSTEP_ASSIGN_OR_RETURN(has_new_version,
                                wait_for_next_version(client_, scan.stored, scan.result->solution, progress,
                                                      options_.recovery_timeout));
    }
    return {};
  }

  Status read_stored_frames(ScanMeasurement& scan) {
    LOCKSTEP_RETURN_IF_ERROR(wait_for_seal(scan.stored));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client_.open_dataset(scan.stored.name));
    std::vector<std::byte> pixels;
    std::string sparse_bytes;
    std::string canonical_record;
    return reader->visit_records([&](ByteSpan record) -> Status {
      // The checksum is defined on the encoding that a raw frame gets without recompression.
      LOCKSTEP_ASSIGN_OR_RETURN(StoredFrame stored, parse_stored_frame(record));
      LOCKSTEP_ASSIGN_OR_RETURN(stored.frame, stored.frame.encoding == FrameEncoding::kBitshuffleLz4
                                                  ? decompress_frame(stored.frame, pixels)
                                                  : remove_zstd_layer(stored.frame, sparse_bytes));
      encode_stored_frame(stored, canonical_record);
      scan.stored_checksum += hash_record(to_bytes(canonical_record));
      return check_interruption();
    });
  }

  Status measure_scan(size_t scan_index, double start_time, ScanMeasurement& scan) {
    scan.scheduled_start_time = start_time + workload_.scans[scan_index].start_seconds;
    scan.scheduled_end_time = start_time + workload_.scans[scan_index].end_seconds;
    scan.stored.name = make_scan_name(pipeline_.name, {scan_index + 1}, 1);
    AttemptRecorder recorder;
    LOCKSTEP_RETURN_IF_ERROR(wait_for_scan_end(recorder, scan));
    if (!workload_.reconstructs) return read_stored_frames(scan);
    Status status = wait_for_final_image(std::move(recorder), scan);
    // The pipeline solves a failed scan again when it gets further frames or disk space.
    const TimePoint deadline = Clock::now() + options_.recovery_timeout;
    LOCKSTEP_RETURN_IF_ERROR(wait_until([&]() -> Result<bool> {
      if (status.ok()) return true;
      if (!options_.has_external_fault || Clock::now() > deadline) return status;
      status = wait_for_final_image({}, scan);
      return status.ok();
    }));
    fmt::print(stderr, "scan {} of {}: {:.2f} s to the image\n", scan_index + 1, workload_.scans.size(),
               scan.result.value().scan_to_result_seconds);
    return {};
  }

  Client& client_;
  const Workload& workload_;
  const RunOptions& options_;
  SpeedTrace speed_trace_;
  PipelineOptions pipeline_;
  JobId job_id_;
};

Result<RunMeasurement> measure_under_load(const ClusterSession& session, WorkloadRun& run,
                                          const Simulators& simulators, const RunOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, session.client->get_cluster());
  std::set<std::string> hosts;
  for (const WorkerInfo& worker : cluster.workers) hosts.insert(worker.host);
  RunMeasurement measurement{.socket_count = options.sender_hosts.size(),
                             .worker_count = cluster.workers.size(),
                             .host_count = hosts.size()};
  for (const WorkerInfo& worker : cluster.workers) measurement.slot_count += worker.slot_count;
  LOCKSTEP_RETURN_IF_ERROR(run.start_pipeline(simulators));
  std::unique_ptr<load::BackgroundLoad> background;
  if (options.occupancy > 0) {
    fmt::print(stderr, "starting the background load\n");
    LOCKSTEP_ASSIGN_OR_RETURN(background,
                              load::BackgroundLoad::start({.cluster_file = session.cluster_file,
                                                           .seed = simulators.front()->get_options().seed,
                                                           .occupancy = *options.occupancy,
                                                           .required_labels = options.background_labels,
                                                           .request_timeout = get_request_timeout(options)}));
  }
  fmt::print(stderr, "sending frames\n");
  const MemoryMonitor memory;
  LOCKSTEP_ASSIGN_OR_RETURN(measurement.scans, run.measure_scans());
  measurement.peak_memory_bytes = memory.get_peak_bytes();
  if (!background) return measurement;
  const Result<load::OccupancyReport> occupancy = background->stop();
  if (occupancy.ok()) {
    measurement.occupancy = *occupancy;
  } else if (options.has_external_fault) {
    fmt::print(stderr, "the background load failed: {}\n", occupancy.status().message());
  } else {
    return occupancy.status();
  }
  return measurement;
}

}  // namespace

std::string format_position_table(const ScanSimulator& simulator) {
  std::string text = "x,y\n";
  for (const Translation translation : make_simulated_translations(simulator))
    text += fmt::format("{},{}\n", translation.x, translation.y);
  return text;
}

Status delete_pipeline_and_scans(Client& client, const std::string& name, JobId job_id) {
  LOCKSTEP_RETURN_IF_ERROR(client.cancel_job(job_id));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(client, name));
  for (const ScanStatus& scan : scans) {
    if (scan.job_id != JobId()) LOCKSTEP_RETURN_IF_ERROR(client.cancel_job(scan.job_id));
    LOCKSTEP_RETURN_IF_ERROR(StoredScan(client, scan.name).delete_datasets());
  }
  return PipelineStore(client, name).delete_state();
}

Result<RunMeasurement> run_workload(const Workload& workload, const Simulators& simulators,
                                    RunOptions options) {
  if (options.kill_round && !options.cluster_file.empty()) {
    return Status(ErrorCode::kInvalidArgument,
                  "--kill-round destroys a worker, so it cannot be used with a given cluster");
  }
  const SolverParameters& solver = workload.reconstruction.parameters.solver;
  if (solver.window.schedule == ScheduleKind::kBatch && options.kill_round >= solver.round_count)
    return make_error(ErrorCode::kInvalidArgument, "--kill-round {} must be below --rounds {}",
                      *options.kill_round, solver.round_count);
  if (options.sender_hosts.size() > workload.maximum_socket_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--sender-hosts has {} entries, but the preset allows at most {}",
                      options.sender_hosts.size(), workload.maximum_socket_count);
  }
  options.occupancy = options.get_occupancy(workload);
  SpeedTrace speed_trace;
  if (!options.speed_trace_file.empty()) {
    if (workload.cores_per_worker == 0 || !options.cluster_file.empty()) {
      return Status(ErrorCode::kInvalidArgument,
                    "--speed-trace needs --preset pinned, and cannot be used with a given cluster");
    }
    LOCKSTEP_ASSIGN_OR_RETURN(speed_trace, read_speed_trace(options.speed_trace_file, workload.worker_count));
  }
  std::unique_ptr<LocalSenders> senders;
  if (options.sender_hosts.empty()) {
    const auto sender_count = std::min(
        workload.maximum_socket_count,
        static_cast<uint32_t>(std::ceil(workload.get_bytes_per_second() / kBytesPerSecondPerSender)));
    LOCKSTEP_ASSIGN_OR_RETURN(senders, LocalSenders::start(workload, sender_count));
    options.sender_hosts = senders->get_hosts();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      ClusterSession session,
      ClusterSession::open(options.cluster_file, {.worker_count = workload.worker_count,
                                                  .slot_count = workload.slots_per_worker,
                                                  .cores_per_worker = workload.cores_per_worker}));
  LOCKSTEP_ASSIGN_OR_RETURN(session.client,
                            Client::connect({.cluster_file = session.cluster_file,
                                             .request_timeout = get_request_timeout(options)}));
  WorkloadRun run(*session.client, workload, options, std::move(speed_trace));
  Result<RunMeasurement> measurement = measure_under_load(session, run, simulators, options);
  if (const Status status = run.delete_jobs_and_scans(); !status.ok()) {
    fmt::print(stderr, "cannot delete the benchmark's jobs and scans: {}\n", status.message());
  }
  return measurement;
}

}  // namespace lockstep::ptycho
