#include "beamlines/program/beamline.h"

#include <thread>

#include "beamlines/program/unix_sleep.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/pipeline/reprocessing.h"
#include "scan/verification.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kScanTimeout = std::chrono::minutes(10);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

Result<std::unique_ptr<Beamline>> Beamline::start(const std::filesystem::path& cluster_file,
                                                  const std::string& name, const BeamlinePlan& plan,
                                                  const FacilityOptions& options,
                                                  const std::filesystem::path& temporary_directory) {
  auto beamline = std::make_unique<Beamline>();
  LOCKSTEP_ASSIGN_OR_RETURN(beamline->client_,
                            Client::connect({.cluster_file = cluster_file, .acting_user = name}));
  LOCKSTEP_ASSIGN_OR_RETURN(beamline->simulator_, ScanSimulator::create(plan.simulation));
  const ScanSimulator& simulator = *beamline->simulator_;
  beamline->series_ = make_simulated_series(simulator);
  pregenerate_frames(simulator, beamline->series_, /*uses_bitshuffle_lz4=*/true);
  LOCKSTEP_ASSIGN_OR_RETURN(
      beamline->detector_,
      DetectorSocket::bind(fmt::format("tcp://{}:*", options.sender_host), DetectorSocketType::kPush));

  PipelineOptions& pipeline = beamline->pipeline_;
  pipeline = {.name = name,
              .detector_addresses = {beamline->detector_->get_address()},
              .gateway_labels = options.gateway_labels,
              .positions = temporary_directory / (name + ".csv"),
              .archive_directory = options.archive_directory};
  pipeline.reconstruction.probe_path = temporary_directory / (name + ".npy");
  pipeline.reconstruction.parameters.rank_count = plan.rank_count;
  pipeline.reconstruction.parameters.priority = plan.priority;
  pipeline.reconstruction.parameters.geometry.crop_size = plan.simulation.probe_size;
  LOCKSTEP_RETURN_IF_ERROR(replace_file_content(pipeline.positions, format_position_table(simulator)));
  LOCKSTEP_RETURN_IF_ERROR(
      write_probe_file(pipeline.reconstruction.probe_path, simulator.get_initial_probe()));
  LOCKSTEP_ASSIGN_OR_RETURN(beamline->job_id_, submit_pipeline(*beamline->client_, pipeline));
  ProgressLine progress;
  LOCKSTEP_RETURN_IF_ERROR(
      wait_for_pipeline_start(*beamline->client_, pipeline, beamline->job_id_, progress));
  LOCKSTEP_RETURN_IF_ERROR(beamline->detector_->wait_for_receivers(1));
  return beamline;
}

Beamline::~Beamline() {
  if (job_id_ == JobId()) return;
  if (const Status status = delete_pipeline_and_scans(*client_, pipeline_.name, job_id_); !status.ok())
    fmt::print(stderr, "cannot delete pipeline {}: {}\n", pipeline_.name, status.message());
}

Status Beamline::send_scan(double start_time, double duration_seconds) {
  const SendOptions options{
      .compresses_frames = true,
      .frames_per_second = static_cast<double>(simulator_->get_options().frame_count) / duration_seconds,
      .start_time = start_time};
  LOCKSTEP_RETURN_IF_ERROR(sleep_until_time(start_time - to_seconds(kPollInterval)));
  LOCKSTEP_ASSIGN_OR_RETURN(const SendReport report,
                            detector_->send_series({sent_series_.size() + 1}, series_, options));
  sent_series_.push_back({start_time + duration_seconds, report});
  return {};
}

Result<std::vector<MeasuredScan>> Beamline::collect_scans() {
  std::vector<MeasuredScan> scans;
  for (; collected_count_ < sent_series_.size(); ++collected_count_) {
    Result<MeasuredScan> scan = collect_scan(collected_count_);
    LOCKSTEP_RETURN_IF_ERROR(
        scan.status().with_context(fmt::format("scan {} of {}", collected_count_ + 1, pipeline_.name)));
    scans.push_back(*std::move(scan));
  }
  return scans;
}

Result<MeasuredScan> Beamline::collect_scan(size_t scan_index) {
  const SentSeries& sent = sent_series_[scan_index];
  ScanMeasurement scan{.sent = {sent.report}};
  for (const TimePoint deadline = Clock::now() + kScanTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    if (Clock::now() > deadline)
      return Status(ErrorCode::kDeadlineExceeded, "it has no image or no archive file");
    Result<ScanStatus> status =
        read_scan_status(*client_, make_scan_name(pipeline_.name, {scan_index + 1}, 1));
    if (status.status().code() == ErrorCode::kNotFound) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(scan.stored, std::move(status));
    if (!scan.stored.error.empty()) return Status(ErrorCode::kInternal, scan.stored.error);
    if (scan.stored.result.state == ResultState::kFinal &&
        (pipeline_.archive_directory.empty() || scan.stored.is_archived()))
      break;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(scan.result, read_saved_result(*client_, scan.stored));
  SolverResult& solution = scan.result->solution;
  MeasuredScan measured{
      .end_time = sent.end_time,
      .latency_seconds = scan.stored.end_time + scan.stored.result.scan_to_result_seconds - sent.end_time,
      .lost_frame_count = count_lost_frames(*simulator_, scan),
      .image_hash = hash_record(std::as_bytes(std::span(solution.object.values))),
      .frame_cpu_seconds = solution.phase_seconds["frame_cpu"]};
  LOCKSTEP_ASSIGN_OR_RETURN(measured.job, client_->get_job(scan.stored.job_id));
  // The caller compares the image with that of the idle cluster.
  if (measured.lost_frame_count == 0)
    LOCKSTEP_RETURN_IF_ERROR(verify_scan(*simulator_, scan, /*image_error=*/0, /*allows_copies=*/false));
  return measured;
}

Result<std::vector<JobId>> Beamline::reprocess_scans(uint64_t scan_count,
                                                     const std::filesystem::path& output_directory) {
  const auto set_priority = [](PipelineOptions& options) {
    options.reconstruction.parameters.priority = -1;
    return Status();
  };
  std::vector<JobId> job_ids;
  Status error;
  LOCKSTEP_RETURN_IF_ERROR(ptycho::reprocess_scans(
      *client_, {pipeline_.name, 1, scan_count, output_directory, "lockstep bench beamlines", set_priority},
      [&](const ReprocessedScan& scan) {
        if (scan.result.ok()) job_ids.push_back(scan.result->scan.job_id);
        if (error.ok()) error = scan.result.status().with_context("the reprocessing of " + scan.name);
      }));
  LOCKSTEP_RETURN_IF_ERROR(error);
  return job_ids;
}

}  // namespace lockstep::ptycho
