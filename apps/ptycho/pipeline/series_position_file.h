// Decides to which series a `{series}` position file belongs, because a restarted detector repeats its
// numbers.
#pragma once

#include "ptycho/control/scan_status.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

/// Records the times of `scan` under its series number, where they outlast the scan.
Status record_series_number(Client& client, const std::string& pipeline_name, const ScanStatus& scan);

/// Returns kInvalidArgument if the file with `file_time`, as in ScanStatus::position_file_time, may be that
/// of another series with the number of `scan`.
Status check_position_file_time(Client& client, const PipelineOptions& options, const ScanStatus& scan,
                                int64_t file_time);

}  // namespace lockstep::ptycho
