#include "ptycho/control/options_periods.h"

#include "ptycho/control/scan_selection.h"

namespace lockstep::ptycho {

void update_options_periods(PositionOrigin position_origin, const GatewayReports& reports,
                            ControllerRecord& record) {
  constexpr size_t kMaximumPeriodCount = 32;
  std::vector<OptionsPeriod>& periods = record.options_periods;
  if (periods.empty() || periods.back().job_id != record.job_id)
    periods.push_back({.job_id = record.job_id, .position_origin = position_origin});
  if (periods.size() > kMaximumPeriodCount) periods.erase(periods.begin());
  for (const auto& [id, report] : reports) {
    if (report.job_id == record.job_id && periods.back().start_time == 0)
      periods.back().start_time = report.start_time;
  }
}

const OptionsPeriod& select_options_period(std::span<const OptionsPeriod> periods, double series_start_time) {
  while (periods.size() > 1 && series_start_time < periods.back().start_time - kClockToleranceSeconds)
    periods = periods.first(periods.size() - 1);
  return periods.back();
}

}  // namespace lockstep::ptycho
