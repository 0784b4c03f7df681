#include "cli/external_commands.h"

#include <unistd.h>

#include "cli/commands.h"

namespace lockstep::cli {
namespace {

/// Removes the global options that precede the command from `arguments`.
GlobalOptions pop_global_options(std::vector<std::string>& arguments) {
  constexpr std::string_view kClusterPrefix = "--cluster=";
  GlobalOptions global;
  size_t index = 0;
  for (; index + 1 < arguments.size(); ++index) {
    if (arguments[index] == "--json") {
      global.prints_json = true;
    } else if (arguments[index] == "--cluster") {
      global.cluster_file = arguments[++index];
    } else if (arguments[index].starts_with(kClusterPrefix)) {
      global.cluster_file = arguments[index].substr(kClusterPrefix.size());
    } else {
      break;
    }
  }
  arguments.erase(arguments.begin(), arguments.begin() + index);
  return global;
}

const ExternalCommand* find_external_command(const std::vector<std::string>& arguments) {
  if (arguments.empty()) return nullptr;
  const bool is_benchmark = arguments.size() > 1 && arguments[0] == "bench";
  for (const ExternalCommand& command : kExternalCommands) {
    if (command.is_benchmark == is_benchmark && arguments[is_benchmark ? 1 : 0] == command.name)
      return &command;
  }
  return nullptr;
}

}  // namespace

Status forward_external_command(std::vector<std::string> arguments) {
  const GlobalOptions global = pop_global_options(arguments);
  const ExternalCommand* command = find_external_command(arguments);
  if (command == nullptr) return {};
  if (!global.cluster_file.empty()) ::setenv("LOCKSTEP_CLUSTER", global.cluster_file.c_str(), 1);
  if (global.prints_json) arguments.emplace_back("--json");
  LOCKSTEP_ASSIGN_OR_RETURN(std::string program, find_program(command->program));
  std::vector<char*> pointers = {program.data()};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  ::execv(program.c_str(), pointers.data());
  return make_errno_error("cannot execute " + program);
}

}  // namespace lockstep::cli
