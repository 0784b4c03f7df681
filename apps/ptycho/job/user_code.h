// A user's code that replaces the solver or extends the filter (docs/own-solver.md).
#pragma once

#include "lockstep/job.h"
#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

struct UserFunction {
  std::filesystem::path file_path;  ///< Empty if the user gave no function.
  std::string name;
};

struct UserCode {
  UserFunction solver;
  UserFunction filter;
  std::string interpreter = "/usr/bin/python3";  ///< A path or command on the workers.
  std::vector<std::string> module_directories;   ///< The solver's, the filter's, and then this package's.
  std::vector<std::string> solver_command;       ///< A program on the workers, and its arguments.
  std::filesystem::path working_directory;       ///< Of `solver_command`. By default the user's.
  Settings solver_environment;                   ///< The variables of the solver's ranks.
  std::vector<std::string> solver_options;       ///< KEY=VALUE.
  bool skips_solver = false;                     ///< A pipeline only stores its scans.

  bool has_solver() const { return !solver.file_path.empty() || !solver_command.empty(); }
};

/// Splits "FILE.py:FUNCTION". Without a colon, the name is empty.
UserFunction parse_user_function(std::string_view text);

/// Call it in the user's process. Sets `code.module_directories` to the directories of the functions' files
/// and of this installation's Python package. Returns kInvalidArgument if a file lacks its function's name,
/// or if the options of the solver contradict each other.
Status prepare_user_code(UserCode& code);

/// Return `stage` with the program that runs the user's code, or unchanged if there is none.
Result<Stage> apply_user_solver(const UserCode& code, const ScanMetadata& metadata,
                                const GeometryOptions& options, const ScanGeometry& geometry, Stage stage);
Result<Stage> apply_user_filter(const UserCode& code, Stage stage);

}  // namespace lockstep::ptycho
