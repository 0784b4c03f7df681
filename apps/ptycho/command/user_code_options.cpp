#include "ptycho/command/user_code_options.h"

#include "utilities/library_options.h"

namespace lockstep::ptycho {
namespace {

constexpr char kCommandOption[] = "--solver-command";

/// `preceding_arguments` select the subcommands.
bool is_own_option(const CLI::App& command, std::span<const std::string> preceding_arguments,
                   const std::string& argument) {
  if (!argument.starts_with("--")) return false;
  if (command.get_option_no_throw(argument.substr(0, argument.find('='))) != nullptr) return true;
  return std::ranges::any_of(command.get_subcommands({}), [&](const CLI::App* subcommand) {
    return std::ranges::count(preceding_arguments, subcommand->get_name()) > 0 &&
           is_own_option(*subcommand, preceding_arguments, argument);
  });
}

}  // namespace

void add_user_code_options(CLI::App& command, UserCode& code) {
  command.option_defaults()->group("Your own code");
  const auto assign_solver = [&code](const std::string& text) {
    code.skips_solver = text == "none";
    code.solver = code.skips_solver ? UserFunction() : parse_user_function(text);
  };
  command.add_option_function<std::string>("--solver", assign_solver, "Replaces the built-in solver")
      ->type_name("FILE.py:FUNCTION");
  command
      .add_option(kCommandOption, code.solver_command,
                  "Runs this program as the solver's ranks. It ends before the next option of this command, "
                  "unless it begins with --")
      ->type_name("PROGRAM [ARGUMENT...]")
      ->allow_extra_args(false);
  command.add_option("--solver-option", code.solver_options, "An entry of the solver's scan.options")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  add_library_options(command, code.solver_environment);
  const auto assign_filter = [&code](const std::string& text) { code.filter = parse_user_function(text); };
  command
      .add_option_function<std::string>("--filter", assign_filter,
                                        "Changes or rejects each frame after the built-in filter")
      ->type_name("FILE.py:FUNCTION");
  command
      .add_option("--python", code.interpreter, "The interpreter that runs these functions on the workers")
      ->envname("LOCKSTEP_PYTHON");
}

std::vector<std::string> expand_solver_command(const CLI::App& application,
                                               const std::vector<std::string>& arguments) {
  const auto option = std::ranges::find(arguments, kCommandOption);
  if (option == arguments.end()) return arguments;
  const bool has_separator = option + 1 != arguments.end() && option[1] == "--";
  const auto begin = option + (has_separator ? 2 : 1);
  const auto end = std::find_if(begin, arguments.end(), [&](const std::string& argument) {
    return !has_separator && is_own_option(application, {arguments.begin(), option}, argument);
  });
  if (begin == end || std::count(begin, end, "") > 0)
    throw CLI::ValidationError(kCommandOption, "expected a program and its arguments, none of them empty");
  std::vector<std::string> expanded(arguments.begin(), option);
  for (const std::string& word : std::span(begin, end)) expanded.push_back(kCommandOption + ("=" + word));
  expanded.insert(expanded.end(), end, arguments.end());
  return expanded;
}

}  // namespace lockstep::ptycho
