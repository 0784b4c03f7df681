// The commands of the `lockstep` program (docs/cli.md).
#pragma once

#include "cluster/cluster_directory.h"
#include "cluster/configuration.h"
#include "lockstep/client.h"
#include "lockstep/local_cluster.h"

namespace lockstep::cli {

struct GlobalOptions {
  std::string cluster_file;
  bool prints_json = false;
};

inline constexpr const char* kRunUsage = "Usage: lockstep run --ranks N [OPTION...] -- PROGRAM [ARGUMENT...]";

struct RunOptions {
  std::vector<std::string> command;
  uint32_t rank_count = 0;
  RankResources rank_resources;
  uint32_t max_attempts = 0;  ///< 0 keeps the limits of Stage.
  std::string name;
  int32_t priority = 0;
  std::vector<std::string> labels;
  double queue_timeout_seconds = to_seconds(Job().queue_timeout);
  std::vector<std::string> environment;                    ///< NAME=VALUE, or NAME for the client's value.
  std::map<std::string, std::string> library_environment;  ///< Of add_library_options.
  std::vector<std::string> files;
  bool skips_upload = false;
  bool prefixes_output = false;
  bool detaches = false;
};

struct ShareOptions {
  std::vector<std::string> users;
  bool is_recursive = false;
  bool revokes = false;
};

/// What is unset keeps its value.
struct AccountOptions {
  std::vector<std::string> users;
  std::optional<uint32_t> slot_count;
  std::optional<int32_t> maximum_priority;
  std::optional<uint64_t> storage_bytes;
  bool removes_maximum_priority = false;
  bool removes_storage_quota = false;
};

struct ExportOptions {
  std::string output_file;
  std::string format = "records";  ///< Or "lines" or "raw".
};

/// Parses the arguments, runs the command that they select and returns the exit status.
int run_command_line(int argument_count, char** arguments);

/// Replaces this process if another program implements the command in `arguments`. Otherwise returns success.
Status forward_external_command(std::vector<std::string> arguments);

Status initialize_cluster(const std::string& directory, const std::vector<std::string>& coordinator_addresses,
                          ClusterDefinition definition);
Status start_cluster(const GlobalOptions& global, const std::string& directory,
                     const LocalClusterOptions& options);
Status add_cluster_user(const std::string& directory, const std::string& name, bool is_administrator);

Status show_status(Client& client, const GlobalOptions& global);
Status list_jobs(Client& client, const GlobalOptions& global);
Status show_job(Client& client, const GlobalOptions& global, JobId job_id);
/// Fails unless the job succeeds. A `timeout_seconds` of 0 waits without a limit.
Status wait_for_job(Client& client, const GlobalOptions& global, JobId job_id, double timeout_seconds);
Status cancel_job(Client& client, const GlobalOptions& global, JobId job_id, bool is_forced);
Status show_logs(Client& client, const GlobalOptions& global, JobId job_id, bool follows);
Status print_explanation(Client& client, const GlobalOptions& global, JobId job_id);
Status export_timeline(Client& client, JobId job_id, const std::string& output_file);
Status run_program(const GlobalOptions& global, const RunOptions& options);

Status set_account(Client& client, const std::string& name, const AccountOptions& options);
Status delete_account(Client& client, const std::string& name);
Status list_accounts(Client& client, const GlobalOptions& global);

Status list_datasets(Client& client, const GlobalOptions& global, const std::string& name_prefix);
Status share_datasets(Client& client, const std::string& name, const ShareOptions& options);
/// The file appears complete or not at all.
Status export_records(RecordReader& reader, const ExportOptions& options);
Status export_job_output(Client& client, JobId job_id, const std::string& stage_name,
                         const ExportOptions& options);

}  // namespace lockstep::cli
