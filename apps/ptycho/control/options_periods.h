// Decides under which start or update of a pipeline a series was measured.
#pragma once

#include "ptycho/control/operations.h"

namespace lockstep::ptycho {

/// Makes the period of `record.job_id` the last of `record.options_periods`.
void update_options_periods(const ControllerOptions& options, const GatewayReports& reports,
                            ControllerRecord& record);

/// `periods` must not be empty. `series_start_time` is on a gateway's clock. Returns null if no period has
/// the options of the job that captured the series, as after a restore from an earlier backup.
const OptionsPeriod* select_options_period(std::span<const OptionsPeriod> periods, const SpoolOrigin& origin,
                                           double series_start_time);

}  // namespace lockstep::ptycho
