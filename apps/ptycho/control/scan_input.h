// Decides where the parts of one scan go, and when its frames are complete.
#pragma once

#include "ptycho/control/active_scan.h"
#include "ptycho/control/gateway_table.h"
#include "ptycho/control/scan_selection.h"

namespace lockstep::ptycho {

class ScanInput {
 public:
  /// `options` must outlive this object.
  explicit ScanInput(const ControllerOptions& options) : options_(&options) {}

  /// Records that the socket has sent the start message of a later series.
  void handle_later_series(uint32_t socket_index) { superseded_sockets_.insert(socket_index); }

  /// Updates the routes of `parts`, which are those of `scan`, and the query number in `record`.
  Completeness update_routes(ActiveScan& scan, std::span<const ReportedPart> parts,
                             const GatewayTable& gateways, ControllerRecord& record, double observed_time);

  /// Returns whether, at the last update, a reachable gateway had messages that the sealed scan lacks.
  bool has_late_part() const { return has_late_part_; }

 private:
  bool has_socket_ended(const ScanStatus& status, uint32_t socket_index) const;
  bool has_announced_frames(const ScanStatus& status) const;
  /// Returns whether the part must be uploaded, now or later.
  bool update_route(ActiveScan& scan, const ReportedPart& reported, std::span<const ReportedPart> parts,
                    Routes& routes);
  Completeness query_gateways(const ScanStatus& status, const GatewayTable& gateways,
                              ControllerRecord& record);

  const ControllerOptions* options_;
  std::set<uint32_t> superseded_sockets_;
  uint64_t query_number_ = 0;  ///< The first one after the end of the series, or 0.
  bool has_late_part_ = false;
};

}  // namespace lockstep::ptycho
