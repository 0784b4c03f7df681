// Decimal integers on the command line. Link CLI11.
#pragma once

#include <CLI/CLI.hpp>

namespace lockstep {

inline std::string remove_leading_zeros(std::string number) {
  const size_t index = number.find_first_not_of(" +-");
  while (index < number.size() && number[index] == '0' &&
         std::isdigit(static_cast<unsigned char>(number[index + 1])) != 0)
    number.erase(index, 1);
  return number;
}

/// CLI11 reads 010 as 8. This makes every integer option of `command` and its subcommands read it as 10.
inline void parse_integers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.find("INT") < type_name.find(':') || type_name.starts_with("BYTES"))
      option->transform(remove_leading_zeros);
  }
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; }))
    parse_integers_as_decimal(*subcommand);
}

}  // namespace lockstep
