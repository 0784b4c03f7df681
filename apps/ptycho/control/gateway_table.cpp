#include "ptycho/control/gateway_table.h"

namespace lockstep::ptycho {
namespace {

bool is_report_needed(const GatewayReport& report, const ControllerRecord& record) {
  return report.has_parts() || record.is_stopping || report.answered_query_number < record.query_number ||
         (record.is_pairing && report.socket_index == 0);
}

/// Returns the fields whose change lets the controller or another gateway proceed.
auto get_decisive_state(const GatewayReport& report) {
  std::vector<std::tuple<PartId, bool, PartEnd, bool, bool>> parts;
  for (const SpoolReport* spool : {&report.frames, &report.positions}) {
    for (const Part& part : spool->parts)
      parts.emplace_back(part.id, part.data.is_empty(), part.end, part.is_start_stored, part.is_stored);
  }
  return std::tuple(parts, report.is_capturing, report.is_connected, report.is_position_source_connected,
                    report.is_leaving, report.has_stopped, report.answered_query_number,
                    report.position_error.empty(), report.is_blocked, report.awaits_upload);
}

}  // namespace

void update_gateway_table(GatewayTable& table, const GatewayReports& reports,
                          const ControllerRecord& published, double elapsed_seconds) {
  std::erase_if(table, [&](const auto& entry) { return !reports.contains(entry.first); });
  for (const auto& [id, report] : reports) {
    const auto [position, is_new] = table.try_emplace(id);
    GatewayEntry& entry = position->second;
    if (is_new || entry.report.revision != report.revision) {
      entry = {.report = report};
    } else if (!report.has_stopped) {
      entry.silent_seconds += elapsed_seconds;
      if (is_report_needed(report, published)) entry.overdue_seconds += elapsed_seconds;
    }
  }
}

double get_report_interval_seconds(const GatewayReport& published, const GatewayReport& current,
                                   const ControllerRecord& record) {
  if (get_decisive_state(published) != get_decisive_state(current)) return 0;
  const bool has_progress = published.frames.parts != current.frames.parts ||
                            published.positions.parts != current.positions.parts ||
                            published.malformed_message_count != current.malformed_message_count ||
                            published.spool_bytes != current.spool_bytes;
  if (has_progress || (record.is_pairing && current.socket_index == 0 && current.is_capturing)) return 0.25;
  return is_report_needed(published, record) || published.warnings != current.warnings ? 1 : 10;
}

}  // namespace lockstep::ptycho
