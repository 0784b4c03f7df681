// `pipeline reprocess`: solves a range of a pipeline's scans again (docs/pipelines.md).
#pragma once

#include "ptycho/command/command_line.h"

namespace lockstep::ptycho {

void add_reprocess_command(CommandLine& command_line, CLI::App& pipeline_command);

}  // namespace lockstep::ptycho
