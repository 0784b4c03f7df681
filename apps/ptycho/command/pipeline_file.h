// The TOML file that defines a pipeline (docs/pipelines.md).
#pragma once

#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

/// The keys are the options of `reconstruct`. A relative path starts at the file's directory.
Result<PipelineOptions> read_pipeline_file(const std::filesystem::path& path);

}  // namespace lockstep::ptycho
