// The controller's view of the gateways, and which of them are unaccounted for.
#pragma once

#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

struct GatewayEntry {
  GatewayReport report;
  double silent_seconds = 0;   ///< Since its report changed.
  double overdue_seconds = 0;  ///< The part of that time during which the controller needed a report.

  /// A gateway reports every second while the controller needs it, and otherwise every 10 s.
  /// A blocked one delivers its messages no sooner than a silent one.
  bool is_reachable() const { return !report.is_blocked && overdue_seconds < 3 && silent_seconds < 30; }
};

using GatewayTable = std::map<GatewayId, GatewayEntry>;

/// `elapsed_seconds` must omit time without a coordinator, during which no gateway can report.
/// `published` is what the gateways can have read.
void update_gateway_table(GatewayTable& table, const GatewayReports& reports,
                          const ControllerRecord& published, double elapsed_seconds);

/// Returns how long after `published` a gateway must publish its `current` report.
double get_report_interval_seconds(const GatewayReport& published, const GatewayReport& current,
                                   const ControllerRecord& record);

}  // namespace lockstep::ptycho
