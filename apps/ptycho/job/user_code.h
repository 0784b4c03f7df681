// A user's Python functions that replace the solver or extend the filter (docs/own-solver.md).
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
};

/// Splits "FILE.py:FUNCTION". Without a colon, the name is empty.
UserFunction parse_user_function(std::string_view text);

/// Call it in the user's process. Sets `code.module_directories` to the directories of the functions' files
/// and of this installation's Python package. Returns kInvalidArgument if a file lacks its function's name.
Status prepare_user_code(UserCode& code);

/// Return `stage` with the program that calls the user's function, or unchanged if there is no function.
Result<Stage> apply_user_solver(const UserCode& code, const ScanGeometry& geometry, Stage stage);
Result<Stage> apply_user_filter(const UserCode& code, Stage stage);

}  // namespace lockstep::ptycho
