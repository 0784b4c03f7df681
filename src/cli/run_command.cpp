// `lockstep run`: any program as a gang.
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/job_follower.h"
#include "common/file.h"
#include "common/file_descriptor.h"
#include "lockstep/interruption.h"

namespace lockstep::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumFileSizeBytes = size_t{1} << 30;

/// Programs in system directories depend on files around them, and are expected on the workers.
bool should_upload(const std::string& program) {
  std::error_code error;
  if (program.find('/') == std::string::npos || !fs::is_regular_file(program, error)) return false;
  const std::string path = fs::canonical(program, error);
  for (const std::string_view directory : {"/usr/", "/bin/", "/sbin/", "/opt/"}) {
    if (path.starts_with(directory)) return false;
  }
  return true;
}

Result<std::map<std::string, std::string>> resolve_environment(const std::vector<std::string>& entries) {
  std::map<std::string, std::string> environment;
  for (const std::string& entry : entries) {
    const size_t separator_index = entry.find('=');
    const char* value =
        separator_index == std::string::npos ? std::getenv(entry.c_str()) : &entry[separator_index + 1];
    if (value == nullptr || separator_index == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--env {} is neither NAME=VALUE nor a variable that is set", entry);
    }
    environment[entry.substr(0, separator_index)] = value;
  }
  return environment;
}

Result<Program> make_program(const RunOptions& options) {
  std::error_code error;
  Program program{.executable = {},
                  .arguments = options.command,
                  .working_directory = fs::current_path(error),
                  .uses_runtime = false};
  if (!options.skips_upload && should_upload(options.command.front())) {
    program.executable = options.command.front();
    if (::access(options.command.front().c_str(), X_OK) != 0)
      return make_errno_error("cannot execute " + options.command.front());
    program.arguments.erase(program.arguments.begin());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(program.environment, resolve_environment(options.environment));
  for (const auto& [name, value] : options.library_environment) program.environment[name] = value;
  for (const std::string& path : options.files) {
    const std::string name = fs::path(path).filename();
    if (program.files.contains(name))
      return make_error(ErrorCode::kInvalidArgument, "two --file options name \"{}\"", name);
    LOCKSTEP_ASSIGN_OR_RETURN(program.files[name], read_file(path, kMaximumFileSizeBytes));
  }
  return program;
}

Result<Job> make_job(const RunOptions& options) {
  if (options.command.empty())
    return make_error(ErrorCode::kInvalidArgument, "PROGRAM is missing. {}", kRunUsage);
  Stage stage{.name = fs::path(options.command.front()).filename(),
              .kind = StageKind::kGang,
              .process_count = options.rank_count,
              .rank_resources = options.rank_resources};
  LOCKSTEP_ASSIGN_OR_RETURN(stage.program, make_program(options));
  stage.max_attempts = options.max_attempts;
  if (options.max_attempts > 0)
    stage.max_user_failures = stage.max_infrastructure_failures = options.max_attempts;
  return Job{.name = options.name.empty() ? stage.name : options.name,
             .stages = {std::move(stage)},
             .priority = options.priority,
             .required_labels = options.labels,
             .queue_timeout = from_seconds(options.queue_timeout_seconds)};
}

Result<std::unique_ptr<TemporaryCluster>> start_temporary_cluster(const RunOptions& options) {
  if (options.detaches)
    return make_error(ErrorCode::kInvalidArgument, "--detach needs --cluster or LOCKSTEP_CLUSTER");
  return TemporaryCluster::start(
      size_local_cluster(options.rank_count, options.rank_resources, /*spare_worker_count=*/0));
}

}  // namespace

Status run_program(const GlobalOptions& global, const RunOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Job job, make_job(options));
  ClientOptions client_options{.cluster_file = global.cluster_file};
  std::unique_ptr<TemporaryCluster> cluster;
  if (global.cluster_file.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(cluster, start_temporary_cluster(options));
    client_options.cluster_file = cluster->get_client_file();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::connect(client_options));
  if (!options.detaches) {
    install_interruption_handler();
    std::signal(SIGPIPE, SIG_IGN);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  if (options.detaches) {
    if (global.prints_json) return show_job(*client, global, job_id);
    fmt::print("{}\n", job_id);
    return {};
  }
  LOCKSTEP_RETURN_IF_ERROR(
      follow_job(*client, job_id,
                 {.uses_standard_output = !global.prints_json, .prefixes_output = options.prefixes_output}));
  return wait_for_job(*client, global, job_id, 0);
}

}  // namespace lockstep::cli
