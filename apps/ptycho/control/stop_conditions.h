// What a gateway that must stop still waits for. The controller may have stopped already, so these functions
// combine its last records with the gateway's own parts, which stay in `report` until it has merged them.
#pragma once

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// Returns whether another gateway has captured messages of `scan`, and further ones may follow on the
/// socket.
bool is_inherited_series_open(const ScanStatus& scan, const GatewayReport& report, const Routes& routes);

/// Returns whether the position source may yet send samples of the newest series.
bool are_positions_pending(const std::optional<ScanStatus>& newest_scan, const GatewayReport& report,
                           std::span<const Acquisition> acquisitions);

}  // namespace lockstep::ptycho
