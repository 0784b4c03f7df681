// The archive file of one scan (docs/archive.md).
#pragma once

#include "lockstep/stage_context.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

inline constexpr char kArchiveFunctionName[] = "archive";

/// Returns the job that archives this version of `scan`, and then updates its ArchiveStatus.
/// Submissions with the same `submission_suffix` give one job.
Job make_archive_job(const PipelineOptions& options, const ScanStatus& scan,
                     std::string_view submission_suffix);

/// Serves that job.
Status run_archive(Task& task);

/// Returns the latest version's file of each archived scan, by its name without the version and the
/// extension.
std::map<std::string, std::filesystem::path> list_archive_files(Client& client,
                                                                const std::string& pipeline_name,
                                                                std::string_view series_prefix);

/// Returns the archive file of the scan PIPELINE/SERIES[-UNIQUE_ID], which may have left the cluster. Returns
/// kNotFound if there is none, and kInvalidArgument with the files if several scans had that name.
Result<std::filesystem::path> find_archive_file(Client& client, const std::string& scan_name);

}  // namespace lockstep::ptycho
