// Takes one scan through its steps, from its stream to its result file.
#pragma once

#include <set>

#include "ptycho/control/operations.h"
#include "ptycho/control/position_pairing.h"

namespace lockstep::ptycho {

enum class Completeness {
  kIncomplete,
  kProvisional,  ///< Only unreachable gateways can have further frames.
  kComplete,
};

/// What the next step of a scan depends on, apart from the scan itself.
struct ScanContext {
  Completeness completeness = Completeness::kIncomplete;
  bool is_selected = false;          ///< It is to be reconstructed, and not only stored.
  uint32_t earlier_scan_count = 0;   ///< Of the earlier scans that need the solver.
  uint32_t earlier_ready_count = 0;  ///< Of those among them whose input is complete.
  double observed_time = 0;          ///< In seconds. It stands still while no coordinator answers.
};

class ActiveScan {
 public:
  /// `options` must outlive the scan. `is_stored` says whether the cluster has `status`.
  ActiveScan(const ControllerOptions& options, ScanStatus status, bool is_stored, double observed_time);

  const ScanStatus& get_status() const { return status_; }
  /// Returns whether gateways may write to the stream of the current version.
  bool accepts_frames() const;
  bool is_sealing() const { return is_sealing_; }
  bool needs_solver() const;
  bool is_input_complete() const { return is_sealed() && status_.has_positions; }
  bool needs_pairing() const;
  bool is_saved() const { return status_ == saved_status_; }
  double get_idle_seconds(double observed_time) const { return observed_time - activity_time_; }

  void merge_part(GatewayId gateway_id, uint32_t socket_index, const Part& part, double observed_time);
  /// Returns whether the saved status includes `part`, and otherwise requests a save.
  bool ensure_part_saved(GatewayId gateway_id, uint32_t socket_index, const Part& part);
  void set_options(const OptionsPeriod& period);
  /// Fails the scan, which is still stored with its live positions.
  void set_lost_options(JobId job_id);
  void set_previous_scan(const DescribedScan& previous);
  /// The scan stays provisional until its result no longer says so.
  void set_provisional(bool is_provisional);
  bool needs_final_result() const;
  void set_gateway_failure() { status_.follows_gateway_failure = true; }
  void set_pending_positions(bool has_pending_positions);
  void set_acquisitions(std::vector<Acquisition> acquisitions);
  void apply_pairing(const Pairing& pairing, bool is_selected);
  /// Requires a finished scan.
  void begin_next_version(double observed_time);
  /// Returns whether a scan in StepState::kAwaitingRetry has waited long enough and now needs another job.
  bool begin_retry_if_due(double observed_time);

  /// Returns the step that must run now, if any. Call it only while no other step of the scan is running.
  std::optional<Step> begin_next_step(const ScanContext& context);
  /// Returns the status with which kRewriteResult writes the file.
  ScanStatus get_result_status() const;
  /// Returns whether kSaveStatus must run now. It may overlap the other steps.
  bool begin_save(double observed_time);
  bool has_dataset() const { return status_.version > 1 || completed_steps_.contains(Step::kCreateStream); }
  /// Returns false if the operation must be repeated later.
  bool handle_outcome(const Operation& operation, const Outcome& outcome, double observed_time,
                      double unix_time);

 private:
  bool is_sealed() const { return status_.seal_time > 0; }
  bool has_provisional_result() const { return status_.result.state == ResultState::kProvisional; }
  /// Returns the step that writes the file of a finished scan, if one is due.
  std::optional<Step> select_file_step(double observed_time) const;
  void record_file_error(std::string error, double observed_time);
  void update_blocked_reason(Step step, const Outcome& outcome, double observed_time);
  bool may_start_solver(const ScanContext& context);
  std::optional<Step> select_step(const ScanContext& context);
  void handle_seal(uint64_t frame_count, double unix_time);
  void record_error(std::string error);

  const ControllerOptions* options_;
  ScanStatus status_;
  ScanStatus saved_status_;
  std::set<Step> completed_steps_;
  bool needs_save_ = false;
  bool is_sealing_ = false;
  bool may_get_input_ = true;      ///< The latest argument of set_provisional.
  bool job_needs_frames_ = false;  ///< The job cannot be planned from the start message alone.
  double activity_time_;           ///< When a message of the series was last reported.
  double save_time_;
  std::optional<double> step_start_time_;  ///< Of the first attempt of the current step.
  double file_retry_time_ = 0;
  double file_retry_seconds_ = 1;
  std::optional<double> ready_time_;
};

}  // namespace lockstep::ptycho
