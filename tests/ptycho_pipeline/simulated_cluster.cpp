#include "ptycho_pipeline/simulated_cluster.h"

#include "ptycho/control/record_encoding.h"

namespace lockstep::ptycho {

ScanStatus SimulatedCluster::read_status(const std::string& name) const {
  ScanStatus status = *decode_control_record<ScanStatus>(streams.at(name).status);
  status.name = name;
  if (const auto stream = streams.find(status.get_stream_name()); stream != streams.end()) {
    status.frame_count = stream->second.frames.size();
    status.is_sealed = stream->second.is_sealed;
  }
  return status;
}

Outcome SimulatedCluster::run_operation(const Operation& operation) {
  const ScanStatus& scan = operation.scan;
  Outcome outcome;
  switch (operation.step) {
    case Step::kCreateStream:
      streams.try_emplace(scan.get_stream_name());
      break;
    case Step::kSubmitJob:
    case Step::kStorePositions:
      return {.job_id = {1}, .has_positions = true};
    case Step::kSealFrames: {
      SimulatedStream& stream = streams.at(scan.get_stream_name());
      if (scan.version > 1) {
        const SimulatedStream& previous = streams.at(make_version_name(scan.name, scan.version - 1));
        LOCKSTEP_CHECK(previous.is_sealed);
        stream.frames.insert(previous.frames.begin(), previous.frames.end());
      }
      if (!std::exchange(stream.is_sealed, true)) stream.was_provisional = scan.is_provisional;
      return {.frame_count = stream.frames.size()};
    }
    case Step::kWaitForJob: {
      const std::string key = fmt::format("{} {}", scan.get_stream_name(), scan.retry_count);
      if (has_defective_node && scan.retry_count == 0) return {.warning = "a defect", .needs_new_job = true};
      if (are_disks_full) failed_job_keys.insert(key);
      if (!failed_job_keys.contains(key)) break;
      return {.status = Status(ErrorCode::kInternal, "the disk is full"), .is_job_retryable = true};
    }
    case Step::kSelectResultFile:
      return {.result = {.file = std::to_string(result_files[scan.name].size())}};
    case Step::kDeliverResult:
      result_files[scan.name].insert(scan.selected_result_file);
      LOCKSTEP_CHECK(streams.at(scan.get_stream_name()).is_sealed);
      streams.at(scan.get_stream_name()).is_solved = true;
      return {.result = {.state = ResultState::kFinal, .frame_counts = {.missing = 1}}};
    case Step::kSaveStatus:
      streams.at(scan.name).status = encode_control_record(scan);
      break;
    case Step::kLoadScan:
      if (!streams.contains(scan.name)) return {Status(ErrorCode::kNotFound, "no such stream")};
      return {.scans = {read_status(scan.name)}};
    case Step::kLoadSeries:
      for (uint32_t generation = 1;; ++generation) {
        const std::string name = make_scan_name(kSimulatedPipelineName, scan.series, generation);
        if (!streams.contains(name)) return outcome;
        outcome.scans.push_back(read_status(name));
      }
    case Step::kSaveRecord:
      record = operation.record;
      break;
    case Step::kDeleteReport:
      reports.erase(operation.gateway_id);
      break;
    default:
      break;
  }
  return outcome;
}

}  // namespace lockstep::ptycho
