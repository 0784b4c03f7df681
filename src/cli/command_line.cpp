// The syntax of all commands. This is the only file that includes CLI11.
#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/external_commands.h"
#include "cluster/limits.h"
#include "coordinator/server/coordinator_server.h"
#include "etcd_guard/backup.h"
#include "etcd_guard/guard.h"
#include "etcd_guard/membership.h"
#include "launcher/node_processes.h"
#include "launcher/temporary_cluster.h"
#include "utilities/decimal_options.h"
#include "utilities/library_options.h"
#include "utilities/resource_options.h"
#include "worker/server/worker_server.h"

namespace lockstep::cli {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;
constexpr double kMaximumTimeoutSeconds = 1e8;
constexpr Duration kReplacementTimeout = std::chrono::minutes(2);

CLI::Range make_range(int64_t minimum, int64_t maximum = INT32_MAX) { return {minimum, maximum, "N"}; }

int report_status(const Status& status) {
  if (status.ok()) return 0;
  std::fflush(stdout);
  fmt::print(stderr, "lockstep: {}\n", status.message());
  return kFailureExitStatus;
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", "lockstep " LOCKSTEP_VERSION);
    app_.fallthrough()->require_subcommand(0, 1);
    app_.add_option("--cluster", global_.cluster_file, "The cluster's client.toml")
        ->envname("LOCKSTEP_CLUSTER");
    app_.add_flag("--json", global_.prints_json, "Print one JSON document on standard output");
    add_cluster_commands(*app_.add_subcommand("cluster", "Create, start and stop clusters"));
    add_client_command(app_, "status", "Show coordinators and workers",
                       [this](Client& client) { return show_status(client, global_); });
    add_run_command();
    add_job_commands(*app_.add_subcommand("job", "Inspect and cancel jobs"));
    add_data_commands(*app_.add_subcommand("data", "List, export and delete streams and saved datasets"));
    add_account_commands(*app_.add_subcommand("account", "Share the cluster between groups of users"));
    CLI::App& bench = *app_.add_subcommand("bench", "Run a benchmark");
    for (const ExternalCommand& command : kExternalCommands) {
      (command.is_benchmark ? bench : app_).add_subcommand(command.name, command.description);
    }
    add_node_commands();
    add_etcd_commands(*app_.add_subcommand("etcd", "Run and maintain an etcd member"));
  }

  int run(int argument_count, char** arguments) {
    // CLI11 would split an argument such as "[1,2]", so it never sees the program's arguments.
    char** const end = arguments + argument_count;
    char** const separator = std::find(arguments, end, std::string_view("--"));
    if (separator != end) run_.command.assign(separator + 1, end);
    parse_integers_as_decimal(app_);
    try {
      app_.parse(static_cast<int>(separator - arguments), arguments);
    } catch (const CLI::ParseError& error) {
      if (app_.exit(error) == 0) return 0;
      if (app_.got_subcommand("run")) fmt::print(stderr, "{}\n", kRunUsage);
      return kUsageExitStatus;
    }
    if (!selected_action_) {
      fmt::print(stderr, "{}lockstep: a subcommand is required\n", app_.help());
      return kUsageExitStatus;
    }
    const Status status = selected_action_();
    return report_status(status.ok() && std::fflush(stdout) != 0 ? make_errno_error("standard output")
                                                                 : status);
  }

 private:
  using Action = std::function<Status()>;

  CLI::App& add_command(CLI::App& parent, const char* name, const char* description, Action action) {
    return *parent.add_subcommand(name, description)->callback([this, action] { selected_action_ = action; });
  }

  CLI::App& add_client_command(CLI::App& parent, const char* name, const char* description,
                               std::function<Status(Client&)> action) {
    CLI::App& command = add_command(parent, name, description, [this, action] {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = global_.cluster_file}));
      return action(*client);
    });
    return *command.footer("The options --cluster FILE and --json also apply.");
  }

  CLI::App& add_directory_command(CLI::App& parent, const char* name, const char* description,
                                  Action action) {
    CLI::App& command = add_command(parent, name, description, std::move(action));
    command.add_option("--directory", directory_, "The cluster's directory")->required();
    return command;
  }

  CLI::App& add_node_command(CLI::App& parent, const char* name, const char* description, Action action) {
    CLI::App& command = add_command(parent, name, description, std::move(action));
    command.add_option("--config", configuration_file_, "The node's TOML file")->required();
    return command;
  }

  static void add_storage_options(CLI::App& command, auto& options) {
    command.add_option("--replication-factor", options.replication_factor,
                       "Replicas of checkpoints and output");
    command.add_option("--stream-replication-factor", options.stream_replication_factor,
                       "Replicas of streams");
    command.add_option("--storage-quota-bytes", options.storage_quota_bytes,
                       "Limit of each worker's stored data");
  }

  void add_cluster_commands(CLI::App& cluster) {
    CLI::App& start =
        add_directory_command(cluster, "start", "Create or restart a cluster on this host",
                              [this] { return start_cluster(global_, directory_, local_cluster_); });
    start.option_defaults()->always_capture_default();
    start.add_option("--workers", local_cluster_.worker_count, "Number of workers");
    start.add_option("--slots", local_cluster_.slot_count, "Slots of each worker");
    start.add_option("--coordinators", local_cluster_.coordinator_count, "1 or 3, with as many etcd members");
    start.add_option("--workers-per-failure-domain", local_cluster_.workers_per_failure_domain,
                     "Workers that count as failing together");
    start.add_option("--cores-per-worker", local_cluster_.cores_per_worker,
                     "Cores that each worker has to itself, as a separate machine; 0: all are shared");
    start.option_defaults()->always_capture_default(false);
    start.add_option_function<std::vector<std::string>>(
        "--gpus",
        [this](const std::vector<std::string>& lists) {
          for (const std::string& list : lists)
            local_cluster_.worker_gpus.push_back(CLI::detail::split(list, ','));
        },
        "The comma-separated GPUs of the first worker, then those of the second, and so on");
    add_storage_options(start, local_cluster_);
    add_directory_command(cluster, "stop", "Stop a cluster on this host and keep its data",
                          [this] { return stop_local_cluster(directory_); });

    CLI::App& init = add_directory_command(
        cluster, "init", "Generate the files of a cluster of separate machines",
        [this] { return initialize_cluster(directory_, coordinator_addresses_, definition_); });
    init.add_option("--coordinators", coordinator_addresses_, "1 or 3 comma-separated HOST[:PORT]")
        ->required()
        ->delimiter(',');
    init.add_option("--failure-domains", definition_.failure_domain_count,
                    "Expected number of worker machines")
        ->required();
    add_storage_options(init, definition_);

    CLI::App& user =
        add_directory_command(cluster, "add-user", "Issue a user's credentials and client.toml",
                              [this] { return add_cluster_user(directory_, name_, is_administrator_); });
    user.add_option("name", name_, "The user's name")->required();
    user.add_flag("--administrator", is_administrator_, "Allow managing workers and other users' work");

    // The launcher library runs these two; an empty group hides them from the help.
    add_directory_command(cluster, "launch-nodes", "", [this] {
      return launch_missing_nodes(directory_);
    }).group("");
    add_directory_command(cluster, "watch-owner", "",
                          [this] { return delete_cluster_after_owner_exit(directory_, owner_pid_); })
        .group("")
        ->add_option("--owner-pid", owner_pid_)
        ->required();
  }

  void add_node_commands() {
    add_node_command(app_, "coordinator", "Run a coordinator in the foreground", [this] {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto configuration,
                                load_coordinator_configuration(configuration_file_));
      return run_coordinator(configuration);
    });
    CLI::App& worker = add_node_command(app_, "worker", "Run a worker in the foreground", [this] {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto configuration,
                                load_worker_configuration(configuration_file_, worker_));
      return run_worker(configuration);
    });
    worker.add_option("--worker-id", worker_.worker_id, "Unique, and stable across restarts")
        ->check(make_range(1));
    worker.add_option("--data-directory", worker_.data_directory, "A directory on a local disk");
    worker.add_option("--slots", worker_.slot_count, "Default: one for each core")
        ->check(make_range(0, kMaximumSlotsPerWorker));
    worker.add_option("--gpus", worker_.gpus, "Comma-separated indices or UUIDs")->delimiter(',');
    add_size_option(worker, "--memory", worker_.memory_bytes,
                    "What ranks may request. Default: the machine's memory");
    worker.add_option("--failure-domain", worker_.failure_domain, "Default: the host name");
    worker.add_option("--rack", worker_.rack, "Replicas go to different racks where possible");
    CLI::Option* interface_option =
        worker.add_option("--interface", worker_.interface_name, "The network interface for data");
    worker.add_option("--listen-host", worker_.listen_host, "The address for data")
        ->excludes(interface_option);
    worker.add_option("--labels", worker_.labels, "Comma-separated labels")->delimiter(',');

    CLI::App& drain = add_client_command(
        app_, "drain", "Move work and data off a worker",
        [this](Client& client) { return client.set_worker_draining(*worker_.worker_id, !cancels_drain_); });
    drain.add_option("worker_id", worker_.worker_id, "The worker")->required();
    drain.add_flag("--cancel", cancels_drain_, "Return the worker to service");
    add_client_command(app_, "release", "End the quarantine of a worker that a job has reported as defective",
                       [this](Client& client) { return client.release_worker(*worker_.worker_id); })
        .add_option("worker_id", worker_.worker_id, "The worker")
        ->required();
  }

  void add_etcd_commands(CLI::App& etcd) {
    const auto add_member_command = [&](const char* name, const char* description,
                                        std::function<Status(const EtcdConfiguration&)> action) -> CLI::App& {
      return add_node_command(etcd, name, description, [this, action] {
        LOCKSTEP_ASSIGN_OR_RETURN(const auto member, load_etcd_configuration(configuration_file_));
        return action(member);
      });
    };
    add_member_command("bootstrap", "Permit the first start of a new cluster's member",
                       etcd_guard::bootstrap_member);
    add_member_command("reclaim", "Free the unused space of all members and clear a NOSPACE alarm",
                       etcd_guard::reclaim_space);
    add_member_command(
        "run", "Run a member in the foreground",
        [this](const auto& member) { return etcd_guard::run_member(member, forces_new_cluster_); })
        .add_flag("--force-new-cluster", forces_new_cluster_,
                  "Continue with only this member's data, and accept the loss of the commits that it lacks");
    add_member_command(
        "backup", "Copy a stopped member's data to a directory, replacing an earlier backup",
        [this](const auto& member) { return etcd_guard::back_up_member(member, backup_directory_); })
        .add_option("directory", backup_directory_, "The directory of the backup")
        ->required();
    add_member_command(
        "replace", "Discard a running member's data and copy it from the others",
        [](const auto& member) { return etcd_guard::request_replacement(member, kReplacementTimeout); });
  }

  void add_run_command() {
    CLI::App& run =
        add_command(app_, "run", "Run a program as a gang", [this] { return run_program(global_, run_); });
    run.add_option("--ranks", run_.rank_count, "Number of ranks")->required()->check(make_range(1));
    add_resource_options(run, run_.rank_resources);
    run.add_option("--max-attempts", run_.max_attempts, "Fail after this many attempts")
        ->check(make_range(1));
    run.add_option("--name", run_.name, "The job's name");
    run.add_option("--priority", run_.priority, "Higher runs first");
    run.add_option("--labels", run_.labels, "Use only workers with all these comma-separated labels")
        ->delimiter(',')
        ->allow_extra_args(false);
    run.add_option("--queue-timeout", run_.queue_timeout_seconds, "Seconds to wait for slots")
        ->check(CLI::Range(0.001, kMaximumTimeoutSeconds, "SECONDS"));
    run.add_option("--env", run_.environment, "Set NAME=VALUE, or pass NAME from this environment")
        ->allow_extra_args(false);
    run.add_option("--file", run_.files, "Upload a file to LOCKSTEP_PROGRAM_DIRECTORY")
        ->allow_extra_args(false);
    add_library_options(run, run_.library_environment);
    run.add_flag("--no-upload", run_.skips_upload, "The program's path exists on the workers");
    run.add_flag("--prefix-output", run_.prefixes_output, "Start each line with its attempt and rank");
    run.add_flag("--detach", run_.detaches, "Print the job ID and return");
    run.footer(kRunUsage);
  }

  void add_job_commands(CLI::App& job) {
    const auto add_job_command = [&](const char* name, const char* description,
                                     std::function<Status(Client&)> action) -> CLI::App& {
      CLI::App& command = add_client_command(job, name, description, std::move(action));
      command.add_option("job_id", job_id_.value, "The job")->required();
      return command;
    };
    add_client_command(job, "list", "List jobs, oldest first",
                       [this](Client& client) { return list_jobs(client, global_); });
    add_job_command("show", "Show a job's stages and attempts",
                    [this](Client& client) { return show_job(client, global_, job_id_); });
    add_job_command(
        "wait", "Wait for a job, and fail unless it succeeds",
        [this](Client& client) { return wait_for_job(client, global_, job_id_, timeout_seconds_); })
        .add_option("--timeout", timeout_seconds_, "Seconds to wait")
        ->check(CLI::Range(0.001, kMaximumTimeoutSeconds, "SECONDS"));
    add_job_command("cancel", "Cancel a job", [this](Client& client) {
      return cancel_job(client, global_, job_id_, forces_cancellation_);
    }).add_flag("--force", forces_cancellation_, "Cancel a pipeline's job even during a series");
    add_job_command("delete-output", "Free the disk space of an ended job's output",
                    [this](Client& client) { return client.delete_job_output(job_id_); });
    add_job_command("logs", "Print the output of a job's processes", [this](Client& client) {
      return show_logs(client, global_, job_id_, follows_logs_);
    }).add_flag("--follow", follows_logs_, "Continue until the job ends");
    add_job_command("explain", "Show where a job's time went, and its slowest workers",
                    [this](Client& client) { return print_explanation(client, global_, job_id_); });
    add_job_command("timeline", "Write the timeline of a job's gangs to a file that Perfetto opens",
                    [this](Client& client) { return export_timeline(client, job_id_, export_.output_file); })
        .add_option("--output", export_.output_file, "The JSON file")
        ->required();
    CLI::App& output = add_job_command(
        "export", "Write a stage's committed output to a file",
        [this](Client& client) { return export_job_output(client, job_id_, name_, export_); });
    output.add_option("--stage", name_, "The stage's name, or #INDEX from 0; default: the last stage");
    add_export_options(output);
  }

  void add_data_commands(CLI::App& data) {
    add_client_command(data, "list", "List streams and saved datasets", [this](Client& client) {
      return list_datasets(client, global_, name_);
    }).add_option("prefix", name_, "List only names with this prefix");
    CLI::App& output =
        add_client_command(data, "export", "Write the records to a file", [this](Client& client) {
          LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_dataset(name_));
          return export_records(*reader, export_);
        });
    add_export_options(output);
    CLI::App& deletion = add_client_command(data, "delete", "Delete a stream or saved dataset",
                                            [this](Client& client) { return client.delete_dataset(name_); });
    CLI::App& sharing =
        add_client_command(data, "share", "Let other users read a stream or saved dataset",
                           [this](Client& client) { return share_datasets(client, name_, share_); });
    sharing.add_option("--users", share_.users, "Comma-separated users, or '*' for all")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->required();
    sharing.add_flag("--recursive", share_.is_recursive, "Include the existing datasets below NAME/");
    sharing.add_flag("--revoke", share_.revokes, "Withdraw the permission instead");
    for (CLI::App* command : {&output, &deletion, &sharing})
      command->add_option("name", name_, "The stream or dataset")->required();
  }

  void add_account_commands(CLI::App& account) {
    add_client_command(account, "list", "List the accounts and their usage",
                       [this](Client& client) { return list_accounts(client, global_); });
    CLI::App& set =
        add_client_command(account, "set", "Create an account, or change the given settings",
                           [this](Client& client) { return set_account(client, name_, account_); });
    set.add_option("--users", account_.users, "All its users; '*' stands for those of no other account")
        ->delimiter(',');
    set.add_option("--slots", account_.slot_count, "Slots that its jobs can take from other work")
        ->check(make_range(0));
    CLI::Option* priority = set.add_option("--maximum-priority", account_.maximum_priority,
                                           "Higher priorities are lowered to it");
    CLI::Option* quota = add_size_option(set, "--storage-bytes", account_.storage_bytes,
                                         "The quota of its streams and saved datasets, such as 20TB");
    set.add_flag("--no-maximum-priority", account_.removes_maximum_priority, "Remove that limit")
        ->excludes(priority);
    set.add_flag("--no-storage-quota", account_.removes_storage_quota, "Remove that limit")->excludes(quota);
    CLI::App& deletion = add_client_command(account, "delete", "Delete an account. Its jobs and data stay",
                                            [this](Client& client) { return delete_account(client, name_); });
    for (CLI::App* command : {&set, &deletion}) command->add_option("name", name_, "The account")->required();
  }

  void add_export_options(CLI::App& command) {
    command.add_option("--output", export_.output_file, "The file to write")->required();
    command.add_option("--format", export_.format, "records (32-bit length before each), lines or raw")
        ->check(CLI::IsMember({"records", "lines", "raw"}))
        ->capture_default_str();
  }

  CLI::App app_{"Lockstep: a data-parallel cluster engine with gang stages", "lockstep"};
  Action selected_action_;
  GlobalOptions global_;
  std::string directory_;
  std::string configuration_file_;
  std::string name_;
  std::vector<std::string> coordinator_addresses_;
  LocalClusterOptions local_cluster_;
  ClusterDefinition definition_;
  WorkerOverrides worker_;
  RunOptions run_;
  ExportOptions export_;
  ShareOptions share_;
  AccountOptions account_;
  JobId job_id_;
  double timeout_seconds_ = 0;
  pid_t owner_pid_ = 0;
  bool is_administrator_ = false;
  bool cancels_drain_ = false;
  std::string backup_directory_;
  bool forces_new_cluster_ = false;
  bool follows_logs_ = false;
  bool forces_cancellation_ = false;
};

}  // namespace

int run_command_line(int argument_count, char** arguments) {
  const Status status = forward_external_command({arguments + 1, arguments + argument_count});
  return status.ok() ? CommandLine().run(argument_count, arguments) : report_status(status);
}

}  // namespace lockstep::cli
