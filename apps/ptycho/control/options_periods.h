// Decides under which start or update of a pipeline a series was measured.
#pragma once

#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

/// Makes the period of `record.job_id` the last of `record.options_periods`.
void update_options_periods(PositionOrigin position_origin, const GatewayReports& reports,
                            ControllerRecord& record);

/// `periods` must not be empty. `series_start_time` is on a gateway's clock.
const OptionsPeriod& select_options_period(std::span<const OptionsPeriod> periods, double series_start_time);

}  // namespace lockstep::ptycho
