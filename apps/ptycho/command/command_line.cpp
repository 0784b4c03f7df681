#include "ptycho/command/command_line.h"

#include <fmt/format.h>

#include "ptycho/command/user_code_options.h"
#include "ptycho/job/job_monitor.h"
#include "utilities/decimal_options.h"

namespace lockstep::ptycho {

constexpr int kSyntaxErrorExitStatus = 2;

CommandLine::CommandLine() {
  application_.option_defaults()->always_capture_default();
  application_.fallthrough()->require_subcommand(1);
  application_.add_option("--cluster", global_.cluster_file, "The cluster's client.toml")
      ->envname("LOCKSTEP_CLUSTER");
  application_.add_flag("--json", global_.prints_json, "Print one JSON document");
}

int CommandLine::run_command(int argument_count, char** arguments) {
  parse_integers_as_decimal(application_);
  try {
    std::vector<std::string> expanded =
        expand_solver_command(application_, {arguments + 1, arguments + argument_count});
    std::ranges::reverse(expanded);  // CLI11 consumes a vector from its end.
    application_.parse(expanded);
  } catch (const CLI::ParseError& error) {
    return application_.exit(error) == 0 ? EXIT_SUCCESS : kSyntaxErrorExitStatus;
  }
  global_.command_line =
      fmt::format("lockstep {}", fmt::join(arguments + 1, arguments + argument_count, " "));
  install_interruption_handler();
  const Status status = selected_command_();
  if (!status.ok()) fmt::print(stderr, "lockstep: {}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace lockstep::ptycho
