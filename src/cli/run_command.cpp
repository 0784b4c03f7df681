// `lockstep run`: any program as a gang.
#include <unistd.h>

#include <csignal>

#include "cli/output.h"
#include "common/file.h"
#include "common/file_descriptor.h"
#include "lockstep/interruption.h"

namespace lockstep::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumFileSizeBytes = size_t{1} << 30;
constexpr Duration kInterruptPollInterval = std::chrono::milliseconds(200);
constexpr Duration kStateReportInterval = std::chrono::seconds(1);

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
              .process_count = options.rank_count};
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
  LocalClusterOptions cluster;
  cluster.worker_count = std::max(cluster.worker_count, (options.rank_count - 1) / cluster.slot_count + 1);
  return TemporaryCluster::start(cluster);
}

/// Forwards a job's output, and reports its waits and retries on standard error.
class JobFollower {
 public:
  JobFollower(Client& client, JobId job_id, bool uses_standard_output, bool prefixes_output)
      : client_(client),
        job_id_(job_id),
        uses_standard_output_(uses_standard_output),
        prefixes_output_(prefixes_output) {}

  /// Cancels the job after an interrupt, or when the output cannot be written.
  Status follow_until_end() {
    for (LogPage page; !page.is_complete;) {
      LOCKSTEP_ASSIGN_OR_RETURN(page, client_.read_logs(job_id_, page.next_cursor, kInterruptPollInterval));
      for (const LogChunk& chunk : page.chunks) {
        if (chunk.attempt_number > attempt_number_) LOCKSTEP_RETURN_IF_ERROR(report_state());
        if (const Status status = forward_chunk(chunk); !status.ok()) {
          (void)client_.cancel_job(job_id_);
          return status.with_context("cannot forward the output");
        }
      }
      if (!page.is_complete && !check_interruption().ok() && !std::exchange(is_cancelled_, true))
        LOCKSTEP_RETURN_IF_ERROR(client_.cancel_job(job_id_));
      if (page.is_complete || Clock::now() >= next_report_time_) LOCKSTEP_RETURN_IF_ERROR(report_state());
    }
    return {};
  }

 private:
  Status forward_chunk(const LogChunk& chunk) const {
    const int descriptor = uses_standard_output_ && !chunk.is_standard_error ? STDOUT_FILENO : STDERR_FILENO;
    if (!prefixes_output_) return write_all(descriptor, to_bytes(chunk.text));
    const std::string prefix =
        fmt::format("[attempt {}, rank {}] ", chunk.attempt_number, chunk.process_index);
    return write_all(descriptor, to_bytes(prefix_lines(prefix, chunk.text)));
  }

  Status report_state() {
    next_report_time_ = Clock::now() + kStateReportInterval;
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client_.wait_for_job(job_id_, {}));
    const std::vector<AttemptInfo>& attempts = job.stages.at(0).attempts;
    std::string report;
    for (const AttemptInfo& attempt : attempts) {
      if (attempt.attempt_number < attempt_number_ || &attempt == &attempts.back()) continue;
      report += fmt::format("lockstep: retrying after attempt {}: {}\n", attempt.attempt_number,
                            attempt.abort_reason);
      attempt_number_ = attempt.attempt_number + 1;
    }
    if (std::exchange(wait_reason_, job.wait_reason) != job.wait_reason && !wait_reason_.empty()) {
      report += fmt::format("lockstep: job {}: {}\n", job_id_, wait_reason_);
    }
    std::fputs(report.c_str(), stderr);
    return {};
  }

  Client& client_;
  JobId job_id_;
  bool uses_standard_output_;
  bool prefixes_output_;
  bool is_cancelled_ = false;
  uint32_t attempt_number_ = 1;
  std::string wait_reason_;
  TimePoint next_report_time_ = Clock::now() + kStateReportInterval;
};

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
      JobFollower(*client, job_id, !global.prints_json, options.prefixes_output).follow_until_end());
  return wait_for_job(*client, global, job_id, 0);
}

}  // namespace lockstep::cli
