#include "ptycho/control/options_periods.h"

#include "ptycho/control/scan_selection.h"

namespace lockstep::ptycho {

void update_options_periods(const ControllerOptions& options, const GatewayReports& reports,
                            ControllerRecord& record) {
  constexpr size_t kMaximumPeriodCount = 32;
  std::vector<OptionsPeriod>& periods = record.options_periods;
  if (periods.empty() || periods.back().job_id != record.job_id)
    periods.push_back({.job_id = record.job_id,
                       .position_origin = options.position_origin,
                       .options_digest = options.options_digest,
                       .skips_solver = options.skips_solver});
  if (periods.size() > kMaximumPeriodCount) periods.erase(periods.begin());
  for (const auto& [id, report] : reports) {
    if (report.job_id == record.job_id && periods.back().start_time == 0)
      periods.back().start_time = report.start_time;
  }
}

const OptionsPeriod* select_options_period(std::span<const OptionsPeriod> periods, const SpoolOrigin& origin,
                                           double series_start_time) {
  const bool is_job_known = std::ranges::count(periods, origin.job_id, &OptionsPeriod::job_id) > 0;
  if (!is_job_known && origin.options_digest != 0) {
    const auto period = std::ranges::find(periods.rbegin(), periods.rend(), origin.options_digest,
                                          &OptionsPeriod::options_digest);
    return period == periods.rend() ? nullptr : &*period;
  }
  // A replaced job's gateway captures until the handover.
  while (periods.size() > 1 && series_start_time < periods.back().start_time - kClockToleranceSeconds)
    periods = periods.first(periods.size() - 1);
  return is_job_known || origin.job_id <= periods.back().job_id ? &periods.back() : nullptr;
}

}  // namespace lockstep::ptycho
