#include "ptycho/control/active_scan.h"

#include <fmt/format.h>

#include <cmath>

namespace lockstep::ptycho {
namespace {

/// A scan overtakes an earlier one whose input stays incomplete for this time
/// (journal/decisions/consecutive-scans.md).
constexpr double kOvertakeSeconds = 5;
/// In a backlog, only this many waiting scans have a job that filters their frames.
constexpr uint32_t kPreparedScanCount = 2;
/// A save fails if a user has deleted the scan, whose remaining parts then need a new one.
constexpr double kDeletionCheckSeconds = 5;
/// The delay before another job for a retryable scan doubles from the first value to the second.
constexpr double kFirstJobRetrySeconds = 5;
constexpr double kMaximumJobRetrySeconds = 300;
/// A scan whose step keeps failing for this time, as with an unreadable block, yields to the later ones.
constexpr double kBlockedSeconds = 15;
constexpr double kMaximumFileRetrySeconds = 30;
constexpr char kShortSeriesWarning[] =
    "the positions were paired by their arrival times, which in a scan of under 1 s the delayed positions of "
    "another scan can share";

/// Returns whether a finished scan lacks live positions, and its status has what a new pairing needs.
bool can_use_late_positions(const ScanStatus& status) {
  const auto has_frames = [](const auto& entry) { return !entry.second.frames.is_empty(); };
  return status.is_finished() && status.is_pairing_decided() &&
         std::ranges::any_of(status.sources, has_frames) &&
         (status.position_stream_names.empty() || !status.acquisitions.empty()) &&
         summarize_series(status).is_incomplete();
}

}  // namespace

ActiveScan::ActiveScan(const ControllerOptions& options, ScanStatus status, bool is_stored,
                       double observed_time)
    : options_(&options),
      status_(std::move(status)),
      is_sealing_(status_.is_sealed),
      activity_time_(observed_time),
      save_time_(observed_time) {
  if (status_.options_job_id == JobId()) status_.position_origin = options.position_origin;
  if (!is_stored) return;
  saved_status_ = status_;
  if (status_.version == 1 || is_sealing_) completed_steps_.insert(Step::kCreateStream);
}

bool ActiveScan::accepts_frames() const {
  return completed_steps_.contains(Step::kCreateStream) && !is_sealing_;
}

bool ActiveScan::needs_solver() const {
  return !status_.is_finished() && status_.error.empty() && !status_.result.is_delivered() &&
         !completed_steps_.contains(Step::kWaitForJob);
}

bool ActiveScan::needs_pairing() const {
  return status_.position_origin == PositionOrigin::kLive && !status_.is_finished() &&
         !status_.is_pairing_decided() && (!is_sealed() || status_.frame_count > 0);
}

void ActiveScan::merge_part(GatewayId gateway_id, uint32_t socket_index, const Part& part,
                            double observed_time) {
  const auto source = status_.sources.find(gateway_id);
  if (source == status_.sources.end() || part.end_time > source->second.end_time ||
      part.data.end_index > source->second.frames.end_index) {
    activity_time_ = observed_time;
  }
  // The gateway's positions of this scan are as late as its frames.
  if (source == status_.sources.end() && socket_index == 0 && can_use_late_positions(status_))
    set_pending_positions(true);
  status_.merge_part(gateway_id, socket_index, part);
}

bool ActiveScan::ensure_part_saved(GatewayId gateway_id, uint32_t socket_index, const Part& part) {
  ScanStatus merged = saved_status_;
  merged.merge_part(gateway_id, socket_index, part);
  needs_save_ |= merged != saved_status_;
  return merged == saved_status_;
}

void ActiveScan::set_options(const OptionsPeriod& period) {
  status_.options_job_id = period.job_id;
  status_.position_origin = period.position_origin;
  status_.skips_solver = period.skips_solver;
}

void ActiveScan::set_lost_options(JobId job_id) {
  status_.options_job_id = job_id;
  status_.has_lost_options = true;
  record_error(
      fmt::format("the series was captured by job {}, whose options differ from all that the cluster has, as "
                  "after a restore "
                  "from an earlier backup; run `lockstep reconstruct {}` with the options of that job",
                  job_id, status_.name));
}

void ActiveScan::set_previous_scan(const DescribedScan& previous) {
  status_.previous_scan_name = previous.name;
  status_.previous_scan_order = previous.order;
  status_.previous_frame_count = previous.announced_frame_count;
  if (!is_sealed()) return;
  status_.has_outdated_geometry =
      status_.position_origin != PositionOrigin::kNone && !options_->stops_after_first_scan;
  needs_save_ = true;
}

bool ActiveScan::needs_final_result() const {
  return status_.is_finished() && !may_get_input_ && has_provisional_result();
}

void ActiveScan::set_provisional(bool is_provisional) {
  may_get_input_ = is_provisional;
  is_provisional |= has_provisional_result();
  needs_save_ |= std::exchange(status_.is_provisional, is_provisional) != is_provisional;
}

void ActiveScan::set_pending_positions(bool has_pending_positions) {
  needs_save_ |= std::exchange(status_.has_pending_positions, has_pending_positions) != has_pending_positions;
}

void ActiveScan::set_acquisitions(std::vector<Acquisition> acquisitions) {
  needs_save_ |= acquisitions != status_.acquisitions;
  status_.acquisitions = std::move(acquisitions);
}

void ActiveScan::apply_pairing(const Pairing& pairing, bool is_selected) {
  needs_save_ = true;
  status_.pairing_state = pairing.state;
  if (pairing.state == PairingState::kContradicted) status_.position_stream_names.clear();
  if (pairing.has_positions()) {
    for (const std::string& name : pairing.stream_names) {
      if (std::ranges::count(status_.position_stream_names, name) == 0)
        status_.position_stream_names.push_back(name);
    }
    status_.claimed_sample_count = pairing.sample_count;
  }
  if (pairing.state == PairingState::kPairedShortSeries) status_.warnings.emplace_back(kShortSeriesWarning);
  // A later version keeps the positions of the earlier ones, whether or not it finds more.
  if (!status_.position_stream_names.empty()) return;
  std::string message = pairing.error;
  if (!pairing.stream_names.empty()) {
    message += fmt::format(
        "; the nearest unused positions are kept as {}; select the right ones with `lockstep reconstruct {} "
        "--positions NAME`",
        fmt::join(pairing.stream_names, ", "), status_.name);
  }
  if (is_selected) return record_error(std::move(message));
  status_.warnings.push_back(std::move(message));
}

void ActiveScan::begin_next_version(double observed_time) {
  ScanStatus next = status_;
  ++next.version;
  next.job_id = {};
  next.seal_time = 0;
  if (!next.has_lost_options) next.error.clear();
  next.warnings.clear();
  next.result = {.file = status_.result.file};
  next.is_provisional = true;
  next.has_outdated_geometry = false;
  next.step_state = StepState::kRunning;
  next.pairing_state = PairingState::kUndecided;
  next.is_sealed = next.has_positions = false;
  ActiveScan scan(*options_, std::move(next), false, observed_time);
  scan.saved_status_ = std::move(saved_status_);
  *this = std::move(scan);
}

bool ActiveScan::begin_retry_if_due(double observed_time) {
  if (status_.step_state != StepState::kAwaitingRetry || !is_saved()) return false;
  const double delay_seconds =
      std::min(kFirstJobRetrySeconds * std::exp2(status_.retry_count), kMaximumJobRetrySeconds);
  if (observed_time < save_time_ + delay_seconds) return false;
  ++status_.retry_count;
  status_.job_id = {};
  status_.error.clear();
  status_.step_state = StepState::kRunning;
  completed_steps_ = {Step::kCreateStream};
  ready_time_.reset();
  needs_save_ = true;
  return true;
}

bool ActiveScan::may_start_solver(const ScanContext& context) {
  if (context.earlier_scan_count < options_->concurrent_scan_count) return true;
  if (!is_input_complete()) return false;
  if (!ready_time_) ready_time_ = context.observed_time;
  return context.observed_time >= *ready_time_ + kOvertakeSeconds &&
         context.earlier_ready_count < options_->concurrent_scan_count;
}

std::optional<Step> ActiveScan::select_step(const ScanContext& context) {
  const auto is_pending = [&](Step step) { return !completed_steps_.contains(step); };
  if (is_pending(Step::kCreateStream)) return Step::kCreateStream;
  if (!is_sealed() && (is_sealing_ || context.completeness != Completeness::kIncomplete))
    return Step::kSealFrames;

  const bool has_job = status_.job_id != JobId();
  const bool needs_result =
      (context.is_selected || has_job) && status_.error.empty() && !status_.result.is_delivered();
  // A job would use the positions that a later version inherits, without those that arrive late.
  const bool awaits_positions = status_.version > 1 && !status_.has_positions;
  const bool can_plan_job =
      !awaits_positions && (is_sealed() || (status_.has_metadata && !job_needs_frames_));
  if (needs_result && !has_job && can_plan_job &&
      context.earlier_ready_count < options_->concurrent_scan_count + kPreparedScanCount) {
    return Step::kSubmitJob;
  }
  if (needs_result && has_job && is_pending(Step::kStartSolver) && may_start_solver(context))
    return Step::kStartSolver;
  if (!is_sealed() || needs_pairing()) return std::nullopt;
  // Live positions cannot be read again, so a failed scan stores them too.
  const bool needs_file = (needs_result || (status_.skips_solver && status_.error.empty())) &&
                          status_.position_origin == PositionOrigin::kFile;
  if (!status_.has_positions && is_pending(Step::kStorePositions) &&
      (needs_file || !status_.position_stream_names.empty())) {
    return Step::kStorePositions;
  }
  if (needs_result && !has_job) return std::nullopt;
  if (is_pending(Step::kSealDescription)) return Step::kSealDescription;
  if (!needs_result) return Step::kCleanUp;
  if (is_pending(Step::kStartSolver)) return std::nullopt;
  if (is_pending(Step::kWaitForJob)) return Step::kWaitForJob;
  if (status_.selected_result_file.empty() && is_pending(Step::kSelectResultFile))
    return Step::kSelectResultFile;
  if (saved_status_.selected_result_file != status_.selected_result_file) return std::nullopt;
  return Step::kDeliverResult;
}

std::optional<Step> ActiveScan::select_file_step(double observed_time) const {
  const bool is_retry_due = status_.get_state() == ScanState::kSolved && observed_time >= file_retry_time_;
  if (!is_retry_due && !(needs_final_result() && status_.result.file_error.empty())) return std::nullopt;
  if (is_retry_due && status_.selected_result_file.empty()) return Step::kSelectResultFile;
  if (saved_status_.selected_result_file != status_.selected_result_file) return std::nullopt;
  return Step::kRewriteResult;
}

std::optional<Step> ActiveScan::begin_next_step(const ScanContext& context) {
  if (const std::optional<Step> step = select_file_step(context.observed_time)) return step;
  const std::optional<Step> step = status_.is_finished() ? std::nullopt : select_step(context);
  // A later controller must know each version that has a stream, and must not need what kCleanUp deletes.
  // A client that sees a job end must find its cause.
  const bool ends_job = step == Step::kCleanUp || (step == Step::kSealDescription && !status_.error.empty());
  if ((status_.is_finished() || ends_job || saved_status_.version != status_.version) && !is_saved()) {
    needs_save_ = true;
    return std::nullopt;
  }
  if (step && !step_start_time_) step_start_time_ = context.observed_time;
  if (step == Step::kSealFrames) {
    is_sealing_ = true;
    status_.is_provisional = context.completeness != Completeness::kComplete;
    status_.is_queued = context.earlier_scan_count >= options_->concurrent_scan_count;
  }
  return step;
}

ScanStatus ActiveScan::get_result_status() const {
  ScanStatus status = status_;
  if (needs_final_result()) status.result.state = ResultState::kFinal;
  return status;
}

bool ActiveScan::begin_save(double observed_time) {
  const bool is_check_due = accepts_frames() && observed_time >= save_time_ + kDeletionCheckSeconds;
  if (!(std::exchange(needs_save_, false) && !is_saved()) && !is_check_due) return false;
  save_time_ = observed_time;
  return true;
}

void ActiveScan::record_error(std::string error) {
  if (status_.error.empty()) status_.error = std::move(error);
}

void ActiveScan::handle_seal(uint64_t frame_count, double unix_time) {
  status_.seal_time = unix_time;
  status_.frame_count = status_.distinct_frame_count = frame_count;
  if (!status_.has_metadata) {
    status_.warnings.emplace_back(
        "the detector's start message did not arrive; a pipeline uses the geometry of its previous series, "
        "if "
        "there is one");
  } else if (frame_count == 0 && status_.position_origin != PositionOrigin::kNone) {
    record_error("the series ended without a frame");
  }
  if (frame_count < status_.announced_frame_count && !status_.has_end_message) {
    status_.warnings.push_back(fmt::format("the series ended after {} of {} frames without an end message",
                                           frame_count, status_.announced_frame_count));
  }
}

void ActiveScan::record_file_error(std::string error, double observed_time) {
  status_.result.file_error = std::move(error);
  file_retry_time_ = observed_time + file_retry_seconds_;
  file_retry_seconds_ = std::min(2 * file_retry_seconds_, kMaximumFileRetrySeconds);
}

void ActiveScan::update_blocked_reason(Step step, const Outcome& outcome, double observed_time) {
  if (step == Step::kWaitForJob && outcome.is_transient_failure()) {
    if (outcome.blocked_reason) status_.blocked_reason = *outcome.blocked_reason;
  } else if (!outcome.is_transient_failure() || outcome.status.code() == ErrorCode::kResourceExhausted) {
    // Full disks block every scan alike.
    status_.blocked_reason.clear();
    step_start_time_.reset();
  } else if (observed_time >= step_start_time_.value_or(observed_time) + kBlockedSeconds) {
    status_.blocked_reason = outcome.status.message();
  }
}

bool ActiveScan::handle_outcome(const Operation& operation, const Outcome& outcome, double observed_time,
                                double unix_time) {
  const Step step = operation.step;
  if (step == Step::kSaveStatus && outcome.status.ok()) {
    saved_status_ = operation.scan;
    return true;
  }
  needs_save_ = true;
  if (step != Step::kSaveStatus) update_blocked_reason(step, outcome, observed_time);
  if (step == Step::kSelectResultFile || step == Step::kRewriteResult) {
    // The result stays in the cluster, so no failure of its file concerns the scan.
    if (outcome.is_transient_failure()) return false;
    completed_steps_.insert(step);
    ResultSummary& result = status_.result;
    const std::string& error = outcome.status.ok() ? outcome.result.file_error : outcome.status.message();
    if (!error.empty()) {
      record_file_error(error, observed_time);
    } else if (step == Step::kSelectResultFile) {
      status_.selected_result_file = outcome.result.file;
      if (outcome.result.file.empty()) result.file_error.clear();
    } else {
      if (!std::exchange(result.file_error, {}).empty() && result.scan_to_file_seconds == 0)
        result.scan_to_file_seconds = outcome.result.scan_to_file_seconds;
      if (!outcome.result.file.empty()) result.file = status_.selected_result_file = outcome.result.file;
    }
    if (step == Step::kRewriteResult && operation.scan.result.state == ResultState::kFinal) {
      result.state = ResultState::kFinal;
      result.provisional_warning.clear();
    }
    return true;
  }
  if (!outcome.status.ok()) {
    if (outcome.is_transient_failure() || step == Step::kSaveStatus || step == Step::kCreateStream)
      return false;
    if (step == Step::kSubmitJob && !is_sealed() && outcome.status.code() == ErrorCode::kFailedPrecondition) {
      job_needs_frames_ = true;
      return true;
    }
    // The control system may write the position file of a series after the scan.
    if (step == Step::kStorePositions && status_.position_origin == PositionOrigin::kFile &&
        get_idle_seconds(observed_time) < options_->idle_timeout_seconds) {
      return false;
    }
    // A dataset that stays behind does not invalidate the result.
    if (step != Step::kCleanUp) record_error(outcome.status.message());
    if (outcome.is_job_retryable && !options_->stops_after_first_scan) {
      status_.step_state = StepState::kEndingBeforeRetry;
      status_.error += "; the pipeline retries this scan while it runs";
    }
  }
  completed_steps_.insert(step);
  if (!outcome.warning.empty()) status_.warnings.push_back(outcome.warning);
  if (outcome.needs_new_job) {
    ++status_.retry_count;
    status_.job_id = {};
    completed_steps_.erase(Step::kStartSolver);
    completed_steps_.erase(Step::kWaitForJob);
  }
  status_.has_positions |= outcome.has_positions;
  if (outcome.position_file_time != 0) status_.position_file_time = outcome.position_file_time;
  if (step == Step::kSubmitJob) status_.job_id = outcome.job_id;
  if (step == Step::kSealFrames) handle_seal(outcome.frame_count, unix_time);
  if (step == Step::kDeliverResult && outcome.status.ok()) {
    // An error of kSelectResultFile has left no file to write.
    const std::string file_error = std::exchange(status_.result, outcome.result).file_error;
    if (!outcome.result.file_error.empty()) record_file_error(outcome.result.file_error, observed_time);
    if (status_.selected_result_file.empty()) status_.result.file_error = file_error;
    status_.is_provisional |= has_provisional_result();
    if (!outcome.result.file.empty()) status_.selected_result_file = outcome.result.file;
  }
  if (outcome.distinct_frame_count) status_.distinct_frame_count = *outcome.distinct_frame_count;
  if (step == Step::kCleanUp)
    status_.step_state = status_.step_state == StepState::kEndingBeforeRetry ? StepState::kAwaitingRetry
                                                                             : StepState::kFinished;
  return true;
}

}  // namespace lockstep::ptycho
