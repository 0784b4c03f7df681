// The state machine that turns the gateways' parts into scans and results
// (docs/formats/pipeline-protocol.md).
#pragma once

#include "ptycho/control/acquisition_routing.h"
#include "ptycho/control/scan_input.h"

namespace lockstep::ptycho {

/// Each handler returns operations, which the driver runs concurrently and answers with handle_outcome.
/// `now` is in seconds since the Unix epoch. Not thread-safe.
class Controller {
 public:
  /// `record` is the one that the cluster has.
  Controller(ControllerOptions options, ControllerRecord record);
  Controller(const Controller&) = delete;

  /// Takes the current reports. Call it after each change, and a few times a second while a coordinator
  /// confirms that nothing has changed.
  std::vector<Operation> handle_reports(const GatewayReports& reports, bool is_stopping, double now);
  std::vector<Operation> handle_outcome(const Operation& operation, const Outcome& outcome, double now);

 private:
  struct Entry {
    ActiveScan scan;
    ScanInput input;
    std::vector<ReportedPart> parts;  ///< Valid during advance_state.
  };

  /// Operations with the same key run one at a time.
  using OperationKey = std::pair<Step, std::string>;

  struct Retry {
    double time = 0;
    std::string error;
  };

  static OperationKey get_key(Step step, const std::string& scan_name);
  bool can_start(Step step, const std::string& scan_name = {}) const;
  void start_operation(Operation operation);
  /// Returns false if the operation must be repeated.
  bool apply_outcome(const Operation& operation, const Outcome& outcome, double now);

  std::vector<Operation> advance_state();
  bool load_active_scans();
  Entry& activate_scan(const ScanStatus& status, bool is_stored);
  void remove_scan(const std::string& name);
  /// Creates the part's scan if necessary. Returns nothing while the earlier scans of the series are being
  /// loaded, or while the part cannot be identified.
  std::optional<Route> select_route(const ReportedPart& reported);
  void route_parts();
  void attach_part(Entry& entry, const ReportedPart& reported);
  bool is_selected(const ScanStatus& status) const;
  /// Returns false if further scans must be loaded first.
  bool pair_scans();
  void select_previous_scans();
  /// Returns whether a reachable gateway has yet to store the start message of a series before `status`.
  bool awaits_earlier_start(const ScanStatus& status) const;
  void record_sealed_series(const ScanStatus& status);
  /// Returns whether the scan stays active.
  bool advance_scan(Entry& entry, ScanContext context);
  /// Moves one retryable scan at a time to the end of the queue, so that retries delay new scans little.
  void retry_failed_scan();
  void advance_scans();
  void advance_pipeline();

  const ControllerOptions options_;
  ControllerRecord record_;
  ControllerRecord saved_record_;
  GatewayTable gateways_;
  AcquisitionRouter acquisition_router_{options_, gateways_, record_};
  std::map<std::string, Entry> scans_;
  /// The stored generations of each series with a part that has no route, by the name of its first
  /// generation. Empty until they are loaded.
  std::map<std::string, std::optional<std::vector<ScanStatus>>> unrouted_series_;
  std::set<OperationKey> running_operations_;
  std::map<OperationKey, Retry> retries_;
  std::vector<Operation> new_operations_;
  std::optional<double> last_report_time_;
  double observed_time_ = 0;
  bool is_pairing_due_ = false;
};

}  // namespace lockstep::ptycho
