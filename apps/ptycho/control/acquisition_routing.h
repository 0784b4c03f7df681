// Keeps the controller's list of live positions, and hands them to their scans.
#pragma once

#include "ptycho/control/active_scan.h"
#include "ptycho/control/gateway_table.h"

namespace lockstep::ptycho {

/// Gives each reported part with positions a stream, and an entry in `record.acquisitions` until one of
/// `scans` has saved its claim.
void route_acquisitions(const ControllerOptions& options, const GatewayTable& gateways,
                        std::span<ActiveScan* const> scans, ControllerRecord& record);

/// Returns the pairing of `scan`, which is one of `scans`, once it is decided and its positions are stored.
std::optional<Pairing> claim_acquisitions(const ControllerOptions& options, const GatewayTable& gateways,
                                          std::span<ActiveScan* const> scans, const ActiveScan& scan,
                                          ControllerRecord& record, double observed_time);

}  // namespace lockstep::ptycho
