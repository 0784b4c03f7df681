#include "ptycho/command/reprocess_command.h"

#include <fmt/format.h>

#include <regex>

#include "ptycho/command/command_options.h"
#include "ptycho/command/report.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/pipeline/reprocessing.h"

namespace lockstep::ptycho {
namespace {

/// Below every live scan, whose gangs can therefore preempt these.
constexpr int32_t kDefaultPriority = -1;

struct ReprocessArguments {
  ReprocessingRequest request;
  PipelineOptions given_options;  ///< Only parsed. apply_given_options applies them to each scan.
};

void add_scan_options(CLI::App& command, PipelineOptions& options) {
  add_reconstruction_options(command, options.reconstruction);
  add_user_code_options(command, options.reconstruction.user_code);
  command.get_option("--python")->envname("");
  command.add_flag("--reuse-probe", options.reuses_probe, "Start each scan from the probe of the one before")
      ->group("Solver");
}

/// Replaces those of `options` that the parsed `command` has on its command line.
Status apply_given_options(const CLI::App& command, PipelineOptions& options) {
  ReconstructionOptions& reconstruction = options.reconstruction;
  UserCode& code = reconstruction.user_code;
  reconstruction.parameters.priority = kDefaultPriority;
  reconstruction.settings["priority"] = fmt::to_string(kDefaultPriority);
  if (command.count("--solver") > 0 || command.count("--solver-command") > 0) {
    code = {.filter = code.filter,
            .interpreter = code.interpreter,
            .module_directories = code.module_directories};
    for (const char* key : {"solver", "solver_command", "solver_option"}) reconstruction.settings.erase(key);
  }
  const UserCode saved_code = code;
  CLI::App parser;
  add_scan_options(parser, options);
  for (CLI::Option* option : parser.get_options()) {
    if (option == parser.get_help_ptr() || command.count(option->get_name()) == 0) continue;
    option->add_result(command.get_option(option->get_name())->results())->run_callback();
    const std::string key = get_setting_key(*option);
    reconstruction.settings[key] = collect_settings(command)[key];
  }
  if (code.solver_options != saved_code.solver_options) {
    code.solver_options.insert(code.solver_options.begin(), saved_code.solver_options.begin(),
                               saved_code.solver_options.end());
  }
  // "none" has only postponed the reconstruction.
  if (std::exchange(code.skips_solver, false)) reconstruction.settings.erase("solver");
  LOCKSTEP_RETURN_IF_ERROR(prepare_user_code(code));
  // A saved function is a copy, whose imports are in the directory of the original.
  std::ranges::copy(saved_code.module_directories, std::back_inserter(code.module_directories));
  return {};
}

Report make_entry(const ReprocessedScan& scan) {
  Report entry{{"name", scan.name}, {"state", scan.result.ok() ? "succeeded" : "failed"}};
  if (!scan.result.ok()) {
    entry["error"] = scan.result.status().message();
    return entry;
  }
  const ScanResult& result = *scan.result;
  entry.update({{"job_id", result.scan.job_id.value},
                {"frame_counts", make_frame_report(count_frames(result.solution.frame_accounting))},
                {"result_file", scan.result_path.native()},
                {"error", ""},
                {"warning", fmt::format("{}", fmt::join(result.warnings, "; "))}});
  return entry;
}

Status run_reprocess_command(const GlobalOptions& global, const CLI::App& command,
                             ReprocessingRequest request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = global.cluster_file}));
  request.command_line = global.command_line;
  request.edit_options = [&](PipelineOptions& options) { return apply_given_options(command, options); };
  Report scans = Report::array();
  Status first_error;
  size_t failed_count = 0;
  LOCKSTEP_RETURN_IF_ERROR(reprocess_scans(*client, request, [&](const ReprocessedScan& scan) {
    scans.push_back(make_entry(scan));
    if (!scan.result.ok() && failed_count++ == 0) first_error = scan.result.status().with_context(scan.name);
  }));
  print_report(global, {{"name", request.pipeline_name}, {"scans", scans}});
  return first_error.with_context(fmt::format("{} of {} scans failed", failed_count, scans.size()));
}

void parse_series_range(const std::string& text, ReprocessingRequest& request) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(R"(\s*(\d{1,19})\s*(?:-\s*(\d{1,19})\s*)?)")))
    throw CLI::ValidationError("--scans", "expected series numbers FIRST-LAST, not " + quote_input(text));
  request.first_series_number = std::stoull(match.str(1));
  request.last_series_number = std::stoull(match.str(match[2].matched ? 2 : 1));
  if (request.first_series_number > request.last_series_number)
    throw CLI::ValidationError("--scans", "FIRST exceeds LAST in " + quote_input(text));
}

}  // namespace

void add_reprocess_command(CommandLine& command_line, CLI::App& pipeline_command) {
  CLI::App& command = *pipeline_command.add_subcommand(
      "reprocess", "Solve a range of scans again. Options that you omit are those of the pipeline");
  auto& arguments = command_line.bind_command<ReprocessArguments>(
      command, [&command](const GlobalOptions& global, const ReprocessArguments& parsed) {
        return run_reprocess_command(global, command, parsed.request);
      });
  ReprocessingRequest& request = arguments.request;
  command.add_option("name", request.pipeline_name)->required();
  command
      .add_option_function<std::string>(
          "--scans", [&request](const std::string& text) { parse_series_range(text, request); },
          "The series numbers")
      ->type_name("FIRST-LAST")
      ->required();
  command.add_option("--output-directory", request.output_directory,
                     "By default the pipeline's, or else the current directory. No file is replaced");
  add_scan_options(command, arguments.given_options);
  for (CLI::Option* option : command.get_options()) option->default_str("");
  command.get_option("--priority")->default_str(fmt::to_string(kDefaultPriority));
}

}  // namespace lockstep::ptycho
