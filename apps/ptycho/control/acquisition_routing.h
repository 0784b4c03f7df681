// Keeps the controller's list of live positions, and hands them to their scans.
#pragma once

#include <functional>

#include "ptycho/control/active_scan.h"
#include "ptycho/control/gateway_table.h"

namespace lockstep::ptycho {

/// Makes the pairing ignore the numbers of the earlier series and acquisitions.
void restart_pairing(ControllerRecord& record);

class AcquisitionRouter {
 public:
  /// The references must stay valid.
  AcquisitionRouter(const ControllerOptions& options, const GatewayTable& gateways, ControllerRecord& record)
      : options_(options), gateways_(gateways), record_(record) {}

  /// Gives each reported part with positions a stream and an entry in ControllerRecord::acquisitions.
  void route_acquisitions();
  /// Pairs the sealed `scans`, and gives a finished one a new version if it has further positions. Returns
  /// the names of the inactive scans that have.
  std::vector<std::string> pair_scans(std::span<ActiveScan* const> scans, double observed_time,
                                      const std::function<bool(const ScanStatus&)>& is_selected);
  /// Returns whether, at the last pairing, a gateway could have positions that the scan lacks.
  bool may_get_positions(const ScanStatus& scan) const {
    return scan.has_pending_positions || provisional_scan_names_.contains(scan.name);
  }
  void handle_deleted_scan(const std::string& scan_name);

 private:
  double get_observed_until_time() const;
  PairingEvidence collect_evidence(std::span<ActiveScan* const> scans) const;
  void record_series(const ScanStatus& status, bool is_new_decision);
  /// Returns a retired series and its acquisitions to the record once its late messages have arrived.
  void restore_series(const ScanStatus& status, const PairingEvidence& evidence);
  /// Ends the parts that `pairing` needs, and returns whether the reachable gateways have stored them.
  bool ensure_parts_stored(const PairingInput& input, const Series& series, const Pairing& pairing);
  /// Returns the pairing of `scan` once it is decided and its positions are stored.
  std::optional<Pairing> claim_acquisitions(const PairingInput& input, const ActiveScan& scan,
                                            double observed_time);
  std::vector<std::string> find_changed_pairings(const PairingInput& input);
  /// Removes the oldest of the recent series and its acquisitions from the record, if no further message
  /// should concern it, and returns whether it has. This invalidates `input`.
  bool retire_oldest_series(const PairingInput& input);

  const ControllerOptions& options_;
  const GatewayTable& gateways_;
  ControllerRecord& record_;
  std::set<std::string> provisional_scan_names_;
  std::set<std::string> uploading_scan_names_;  ///< Their pairing waits for a reachable gateway.
};

}  // namespace lockstep::ptycho
