// The reports that the commands print.
#pragma once

#include <nlohmann/json.hpp>

#include "ptycho/command/commands.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

using Report = nlohmann::ordered_json;

Report make_frame_report(const FrameCounts& counts);
Report make_scan_report(const ScanResult& result);
/// Names the files of write_result_files.
Report make_output_report(const std::filesystem::path& result_path);

/// Prints `report` as JSON, or as text with one line for each field.
void print_report(const GlobalOptions& global, const Report& report);

}  // namespace lockstep::ptycho
