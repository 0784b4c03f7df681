// Prints snapshots on standard output, as text or as one JSON document.
#pragma once

#include "cli/commands.h"

namespace lockstep::cli {

struct StartedCluster {
  std::filesystem::path client_file;
  ClusterInfo info;
};

void print_text(const StartedCluster& cluster);
void print_text(const ClusterInfo& cluster);
void print_text(const std::vector<AccountInfo>& accounts);
void print_text(const JobInfo& job);
void print_text(const std::vector<JobInfo>& jobs);
void print_text(const std::vector<DatasetInfo>& datasets);

void print_json(const StartedCluster& cluster);
void print_json(const ClusterInfo& cluster);
void print_json(const std::vector<AccountInfo>& accounts);
void print_json(const JobInfo& job);
void print_json(const std::vector<JobInfo>& jobs);
void print_json(const std::vector<DatasetInfo>& datasets);
void print_json(const std::vector<LogChunk>& chunks);

/// Returns `text` with `prefix` before each line.
std::string prefix_lines(std::string_view prefix, std::string_view text);

template <typename Snapshot>
Status print_result(const GlobalOptions& global, const Result<Snapshot>& snapshot) {
  if (snapshot.ok()) global.prints_json ? print_json(*snapshot) : print_text(*snapshot);
  return snapshot.status();
}

}  // namespace lockstep::cli
