#include "ptycho/command/report.h"

namespace lockstep::ptycho {
namespace {

bool is_blank(const Report& value) {
  return value.is_string() ? value.get_ref<const std::string&>().empty() : value.empty();
}

std::string format_value(const Report& value) {
  if (value.is_string()) return value;
  if (value.is_number_float()) return fmt::format("{:.4g}", value.get<double>());
  if (!value.is_structured()) return value.dump();
  std::string text;
  for (const auto& [key, element] : value.items()) {
    if (is_blank(element)) continue;
    if (!text.empty()) text += ", ";
    if (value.is_object()) text += key + " ";
    text += element.is_structured() ? "(" + format_value(element) + ")" : format_value(element);
  }
  return text;
}

}  // namespace

Report make_frame_report(const FrameCounts& counts) {
  uint64_t rejected_count = 0;
  for (const auto& [reason, count] : counts.rejected_by_reason) rejected_count += count;
  return {{"expected", counts.expected},   {"used", counts.used},
          {"rejected", rejected_count},    {"missing", counts.missing},
          {"duplicate", counts.duplicate}, {"rejected_by_reason", counts.rejected_by_reason}};
}

Report make_scan_report(const ScanResult& result) {
  Report report{{"job_id", result.scan.job_id.value},
                {"frame_counts", make_frame_report(count_frames(result.solution.frame_accounting))},
                {"error", result.solution.error},
                {"attempt_count", result.attempt_count},
                {"scan_to_result_seconds", result.scan_to_result_seconds}};
  for (const auto& [name, seconds] : result.phase_seconds) report["phase_seconds"][name] = seconds;
  report["solver_seconds"] = result.solution.phase_seconds;
  const ExcludedPixels& pixels = result.solution.excluded_pixels;
  report["excluded_pixel_counts"] = {{"defective", pixels.defective_indices.size()},
                                     {"outlier", pixels.outliers.size()}};
  if (const std::optional<Position> center = result.solution.beam_center)
    report["found_beam_center"] = {{"row", center->row}, {"column", center->column}};
  if (const std::optional<ModelSummary>& model = result.solution.model) {
    Report& entry = report["model"] = {
        {"probe_modes", result.solution.probe.mode_count},
        {"position_mode", get_position_mode_name(model->position_mode)},
        {"position_axes", format_axis_mapping(model->position_axes)},
        {"position_scale", model->position_scale},
        {"phase_sign", get_phase_sign_name(classify_phase_sign(model->absorption_correlation))},
        {"noise_floor", model->noise_floor},
        {"featureless_error", model->featureless_error}};
    if (model->normalized_defocus)
      entry["defocus"] = result.scan.geometry.convert_to_defocus(*model->normalized_defocus);
    if (model->held_out_error) entry["held_out_error"] = *model->held_out_error;
  }
  if (const std::optional<ScheduleSummary>& schedule = result.solution.schedule) {
    report.update({{"update_mode", get_update_mode_name(schedule->get_mode())},
                   {"object_delay", schedule->object_delay},
                   {"probe_interval", schedule->probe_interval},
                   {"probe_delay", schedule->probe_delay}});
  }
  const std::optional<WindowSummary>& window = result.solution.window;
  report["schedule"] = get_schedule_kind_name(window ? ScheduleKind::kLive : ScheduleKind::kBatch);
  if (window) report["window_frames"] = window->frame_count;
  report["warnings"] = result.warnings;
  return report;
}

Report make_output_report(const std::filesystem::path& result_path) {
  return {{"result_file", result_path.native()}, {"picture_file", get_picture_path(result_path).native()}};
}

void print_report(const GlobalOptions& global, const Report& report) {
  if (global.prints_json) {
    fmt::print("{}\n", report.dump(2, ' ', false, Report::error_handler_t::replace));
    return;
  }
  for (const auto& [key, value] : report.items()) {
    if (is_blank(value)) continue;
    if (!value.is_array()) {
      fmt::print("{}: {}\n", key, format_value(value));
      continue;
    }
    fmt::print("{}:\n", key);
    for (const Report& element : value) fmt::print("  {}\n", format_value(element));
  }
}

}  // namespace lockstep::ptycho
