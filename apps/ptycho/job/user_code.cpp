#include "ptycho/job/user_code.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "lockstep/local_cluster.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumSourceSizeBytes = 16 << 20;
/// Relative to the directory of the programs, in a build tree and in an installation.
constexpr std::string_view kPackageDirectories[] = {"../python", "../lib/python3/dist-packages"};

Status prepare_function(std::string_view option, const UserFunction& function,
                        std::vector<std::string>& module_directories) {
  if (function.file_path.empty() && function.name.empty()) return {};
  if (function.file_path.extension() != ".py" || function.name.empty())
    return make_input_error("the value of {} must have the form FILE.py:FUNCTION", option);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string source,
                            read_input_file(function.file_path, kMaximumSourceSizeBytes));
  // The file's imports may exist only on the workers, so it cannot be executed here.
  if (source.find(function.name) == std::string::npos) {
    return make_input_error("{}: {} has no function {}", option, function.file_path.native(),
                            quote_input(function.name));
  }
  module_directories.push_back(std::filesystem::absolute(function.file_path).parent_path());
  return {};
}

/// `call` is a Python expression that calls a function of python/lockstep/_ptycho_stages.py.
Result<Stage> apply_function(const UserCode& code, const UserFunction& function, std::string_view call,
                             Stage stage) {
  if (function.file_path.empty()) return stage;
  Program& program = stage.program;
  const std::string file_name = function.file_path.filename();
  LOCKSTEP_ASSIGN_OR_RETURN(program.files[file_name],
                            read_input_file(function.file_path, kMaximumSourceSizeBytes));
  program.executable.clear();
  // As for a script, the file's directory replaces the working directory at the start of the search path.
  const std::string script = fmt::format(
      "import sys; sys.path[:] = [*filter(None, sys.path), *sys.argv[4:]]; "
      "import lockstep._ptycho_stages as stages; sys.path.insert(0, sys.argv[3]); "
      "sys.dont_write_bytecode = True; stages.{}",
      call);
  const size_t directory_index = &function == &code.filter && !code.solver.file_path.empty() ? 1 : 0;
  program.arguments = {code.interpreter, "-c",          script,
                       file_name,        function.name, code.module_directories.at(directory_index)};
  std::ranges::copy(code.module_directories, std::back_inserter(program.arguments));
  stage.name = std::exchange(stage.function, "python");
  return stage;
}

Result<Settings> parse_solver_options(const std::vector<std::string>& entries) {
  Settings options;
  for (const std::string& entry : entries) {
    const size_t separator_index = entry.find('=');
    if (separator_index == 0 || separator_index == std::string::npos)
      return make_input_error("--solver-option {} must have the form KEY=VALUE", quote_input(entry));
    options[entry.substr(0, separator_index)] = entry.substr(separator_index + 1);
  }
  return options;
}

Status check_solver_options(const UserCode& code) {
  if (!code.solver_command.empty() && (code.skips_solver || !code.solver.file_path.empty()))
    return make_input_error("--solver and --solver-command exclude each other");
  if (!code.solver_options.empty() && !code.has_solver())
    return make_input_error("--solver-option needs a function in --solver, or --solver-command");
  const auto collectives = code.solver_environment.find("LOCKSTEP_COLLECTIVES");
  if (collectives != code.solver_environment.end() && collectives->second == "lockstep" &&
      code.solver_command.empty())
    return make_input_error("--collectives lockstep needs an MPI program in --solver-command");
  return parse_solver_options(code.solver_options).status();
}

/// A pipeline's program runs in another directory than the command that started it.
std::string make_search_path_absolute(const std::string& search_path) {
  std::vector<std::string> directories;
  std::istringstream entries(search_path);
  for (std::string entry; std::getline(entries, entry, ':');) {
    std::error_code error;
    directories.push_back(std::filesystem::absolute(entry.empty() ? "." : entry, error));
  }
  return fmt::format("{}", fmt::join(directories, ":"));
}

}  // namespace

UserFunction parse_user_function(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || colon_index == 0) return {.file_path = text};
  return {text.substr(0, colon_index), std::string(text.substr(colon_index + 1))};
}

Status prepare_user_code(UserCode& code) {
  LOCKSTEP_RETURN_IF_ERROR(check_solver_options(code));
  if (std::error_code error; code.working_directory.empty())
    code.working_directory = std::filesystem::current_path(error);
  if (const char* python_path = std::getenv("PYTHONPATH"); python_path && !code.solver_command.empty())
    code.solver_environment["PYTHONPATH"] = make_search_path_absolute(python_path);
  code.module_directories.clear();
  LOCKSTEP_RETURN_IF_ERROR(prepare_function("--solver", code.solver, code.module_directories));
  LOCKSTEP_RETURN_IF_ERROR(prepare_function("--filter", code.filter, code.module_directories));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::filesystem::path program_path, find_program(kSolverProgramName));
  for (const std::string_view directory : kPackageDirectories)
    code.module_directories.push_back((program_path.parent_path() / directory).lexically_normal());
  return {};
}

Result<Stage> apply_user_solver(const UserCode& code, const ScanMetadata& metadata,
                                const GeometryOptions& options, const ScanGeometry& geometry, Stage stage) {
  if (!code.has_solver()) return stage;
  LOCKSTEP_ASSIGN_OR_RETURN(const Settings solver_options, parse_solver_options(code.solver_options));
  const nlohmann::json settings{
      {"geometry",
       {{"wavelength", geometry.wavelength},
        {"object_pixel_height", geometry.object_pixel_height},
        {"object_pixel_width", geometry.object_pixel_width},
        {"detector_distance", options.detector_distance.value_or(metadata.detector_distance.value_or(0))}}},
      {"metadata", metadata.user_metadata},
      {"options", solver_options}};
  stage.program.files["solver_settings.json"] =
      settings.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  stage.program.environment.insert(code.solver_environment.begin(), code.solver_environment.end());
  if (code.solver_command.empty())
    return apply_function(code, code.solver, "serve_solver()", std::move(stage));
  Program& program = stage.program;
  program.executable.clear();
  program.arguments = code.solver_command;
  program.working_directory = code.working_directory;
  program.uses_runtime = false;
  return stage;
}

Result<Stage> apply_user_filter(const UserCode& code, Stage stage) {
  return apply_function(code, code.filter, "serve_filter()", std::move(stage));
}

}  // namespace lockstep::ptycho
