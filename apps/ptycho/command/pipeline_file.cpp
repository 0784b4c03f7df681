// The file's entries become command-line arguments, so that each option is defined and checked once.
#include "ptycho/command/pipeline_file.h"

#include <toml++/toml.h>

#include <cmath>

#include "ptycho/command/command_options.h"
#include "ptycho/command/shared_options.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumFileSizeBytes = 1 << 20;
constexpr double kSecondsPerDay = 24 * 3600;
constexpr double kMaximumRetentionDays = 36500;

/// `option` is empty for an element of an array.
Status append_arguments(const std::string& option, const toml::node& node,
                        std::vector<std::string>& arguments) {
  if (const toml::array* array = node.as_array()) {
    // These options take one element at a time, which may begin with a hyphen.
    const bool is_repeated = option == "--solver-command" || option == "--solver-option";
    if (!array->empty() && !option.empty() && !is_repeated) arguments.push_back(option);
    for (const toml::node& element : *array)
      LOCKSTEP_RETURN_IF_ERROR(append_arguments(is_repeated ? option : "", element, arguments));
    return {};
  }
  std::string text = node.value_or("");
  if (node.is_boolean()) text = fmt::format("{}", node.ref<bool>());
  if (node.is_integer()) text = fmt::format("{}", node.ref<int64_t>());
  if (node.is_floating_point() && !std::isfinite(node.ref<double>()))
    return make_input_error("expected a finite number");
  if (node.is_floating_point()) text = fmt::format("{}", node.ref<double>());
  if (text.empty()) return make_input_error("expected a nonempty string, a number, a boolean or an array");
  arguments.push_back(option.empty() ? text : option + "=" + text);
  return {};
}

Result<std::vector<std::string>> convert_to_arguments(const toml::table& table, const CLI::App& parser) {
  std::vector<std::string> arguments;
  for (const auto& [key, node] : table) {
    std::string option = fmt::format("--{}", key.str());
    std::ranges::replace(option, '_', '-');
    const Status status = parser.get_option_no_throw(option) == nullptr
                              ? make_input_error("unknown key")
                              : append_arguments(option, node, arguments);
    LOCKSTEP_RETURN_IF_ERROR(
        status.with_context(fmt::format("line {}: {}", node.source().begin.line, key.str())));
  }
  return arguments;
}

Result<PipelineOptions> parse_pipeline(std::string_view text) {
  PipelineOptions options;
  CLI::App parser;
  parser.set_help_flag();
  parser.option_defaults()->always_capture_default();
  parser.add_option("--name", options.name)->required();
  parser.add_option("--detector", options.detector_addresses)->required();
  parser.add_option("--output-directory", options.output_directory);
  const auto refuse_url = [](const std::string& text) {
    return text.find("://") == std::string::npos ? ""
                                                 : "expected a directory that the workers mount, not a URL";
  };
  parser.get_option("--output-directory")->check(refuse_url);
  CLI::Option* archive_option =
      parser.add_option("--archive-directory", options.archive_directory)->check(refuse_url);
  parser.add_option("--retention-bytes", options.retention_bytes)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->needs(archive_option);
  parser.add_flag("--reuse-probe", options.reuses_probe);
  parser
      .add_option_function<double>("--retention-days",
                                   [&](double days) {
                                     if (std::isnan(days))
                                       throw CLI::ValidationError("retention_days",
                                                                  "expected a finite number");
                                     options.retention = from_seconds(days * kSecondsPerDay);
                                   })
      ->check(CLI::Range(1 / kSecondsPerDay, kMaximumRetentionDays));
  add_concurrent_scans_option(parser, options.concurrent_scan_count);
  add_pipeline_options(parser, options);
  add_user_code_options(parser, options.reconstruction.user_code);
  try {
    LOCKSTEP_ASSIGN_OR_RETURN(std::vector<std::string> arguments,
                              convert_to_arguments(toml::parse(text), parser));
    std::ranges::reverse(arguments);  // CLI11 consumes a vector from its end.
    parser.parse(arguments);
    options.reconstruction.settings = collect_settings(parser);
    return options;
  } catch (const toml::parse_error& error) {
    return make_input_error("line {}: {}", error.source().begin.line, error.description());
  } catch (const CLI::ParseError& error) {
    return make_input_error("{}", error.what());
  }
}

}  // namespace

Result<PipelineOptions> read_pipeline_file(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, read_input_file(path, kMaximumFileSizeBytes));
  Result<PipelineOptions> options = parse_pipeline(text);
  LOCKSTEP_RETURN_IF_ERROR(options.status().with_context(path.native()));
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  UserCode& code = options->reconstruction.user_code;
  for (auto* entry :
       {&options->reconstruction.probe_path, &options->reconstruction.mask_path, &options->output_directory,
        &options->archive_directory, &code.solver.file_path, &code.filter.file_path}) {
    if (!entry->empty()) *entry = directory / *entry;
  }
  code.working_directory = directory;
  if (code.interpreter.find('/') != std::string::npos) code.interpreter = directory / code.interpreter;
  if (!options->positions.empty() && !is_position_url(options->positions))
    options->positions = directory / options->positions;
  return options;
}

}  // namespace lockstep::ptycho
