// The definition of a job: a DAG of stages over partitioned datasets.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "lockstep/resources.h"
#include "lockstep/types.h"

namespace lockstep {

struct Program {
  /// The executable that is sent to the workers; by default the client's own. If it is empty,
  /// arguments[0] names a path or command that exists on the workers.
  std::filesystem::path executable = "/proc/self/exe";
  std::vector<std::string> arguments;
  /// Further files, as content by name. Processes find them in LOCKSTEP_PROGRAM_DIRECTORY.
  std::map<std::string, std::string> files;
  std::map<std::string, std::string> environment;
  std::filesystem::path working_directory;  ///< Used on the workers where it exists.
  bool uses_runtime = true;                 ///< Whether the program calls serve_functions.

  friend bool operator==(const Program&, const Program&) = default;
};

/// The index of a stage in Job::stages.
using StageIndex = Identifier<struct StageTag, uint32_t>;

/// The output of an earlier job's stage with this Stage::saved_name.
struct SavedDataset {
  std::string name;
};

/// A task stage consumes the stream while it is open. So does a gang stage with Input::is_batched.
struct StreamSource {
  std::string name;
};

/// Records that the client uploads with the job.
struct UploadedDataset {
  std::vector<std::vector<std::string>> partitions;
};

struct Input {
  std::variant<StageIndex, SavedDataset, StreamSource, UploadedDataset> source;
  /// Whether every task or rank reads all partitions. Otherwise task i reads partition i.
  bool is_broadcast = false;
  /// A gang starts before this input is complete, and reads it as numbered batches: one for each segment of a
  /// stream or each task of a stage, and otherwise one in total (docs/open-streams.md).
  bool is_batched = false;
};

enum class StageKind {
  kTask,     ///< Independent one-slot tasks, each retried by itself.
  kGang,     ///< Ranks that start, fail and commit together.
  kService,  ///< Long-running instances that use no slots, such as detector gateways.
};

/// Makes a service keep data on its worker's disk (docs/services.md). Such a stage has no input or output,
/// and its program uses the runtime.
/// - A worker runs at most one instance of the stage. Further instances wait for another worker.
/// - The worker restarts a failed instance at once, and kills it only when the job ends.
/// - An instance whose worker is drained, lost or shut down is replaced, and is asked to stop through
///   Task::get_stop_request. Until it returns, two processes have its task_index.
/// - When an instance succeeds without such a request, the stage starts no more replacements. It succeeds
///   when all its processes have returned.
struct StatefulService {
  /// Names Task::state_directory, which all jobs of one user with this name share. On each worker where that
  /// directory has content but no process, the stage runs an extra instance with StopRequest::kRelocation.
  std::string state_name;
  /// If not empty, replaces Job::required_labels for the instances. It does not restrict replicas.
  std::vector<std::string> required_labels;
  /// The longest time for which a worker that shuts down waits for an instance to return.
  Duration shutdown_timeout = std::chrono::seconds(60);
  /// Its instances report each second whether `job cancel` needs --force (docs/services.md).
  bool guards_cancellation = false;
};

struct Stage {
  std::string name;  ///< Defaults to `function`.
  StageKind kind = StageKind::kTask;
  Program program;
  std::string function;    ///< A key of the program's FunctionRegistry.
  std::string parameters;  ///< At most 64 KiB. Larger values belong in an input or in Program::files.
  std::vector<Input> inputs;
  /// Ranks, service instances or tasks. 0 gives one task per partition of the first non-broadcast input.
  uint32_t process_count = 0;
  /// If nonzero, each process may write to each of this many partitions: a shuffle.
  /// Otherwise process i writes partition i, and a consumer's task i waits only for it: a narrow edge.
  uint32_t output_partition_count = 0;
  bool is_output = false;  ///< Commits the output durably, for Client::open_output.
  std::string saved_name;  ///< Also keeps the output under this name until it is deleted.
  /// A gang counts these two kinds of failure since its last acknowledged checkpoint.
  uint32_t max_user_failures = 3;  ///< A gang that fails with kInvalidArgument is not retried.
  uint32_t max_infrastructure_failures = 20;
  uint32_t max_attempts = 0;    ///< If nonzero, limits all failures of both kinds together.
  bool reserves_slots = false;  ///< A gang reserves its slots at submission, before its input is complete.
  Duration collective_timeout = std::chrono::minutes(30);
  std::optional<StatefulService> stateful_service;
  /// If nonzero, an attempt of a gang starts with as few as this many ranks when healthy workers are short.
  /// The rank count can then differ between attempts, so a checkpoint must have no rank_state.
  uint32_t minimum_rank_count = 0;
  /// Restarts a gang from its last checkpoint without a slow worker, if that is predicted to save time.
  bool replaces_stragglers = false;
  /// Compaction may reorder the records of `saved_name` and move them between partitions, which saves
  /// metadata.
  bool permits_repartitioning = false;
  RankResources rank_resources;
  /// With `reserves_slots`, the reservation begins only when the streams among `inputs` are sealed.
  bool defers_reservation = false;
  /// A gang with batched inputs is `loading` until they are complete: its ranks run and read batches, but
  /// its slots stay a reservation that other work uses. Gang::wait_for_slots awaits them.
  bool defers_slots = false;
  /// Without `defers_slots`: the slots that the gang holds, besides its own, for the tasks that produce its
  /// batches. Those tasks also use any free slot.
  uint32_t producer_slot_count = 1;
  /// If nonzero, the scheduler selects the rank count between this and `process_count`, from the slots that
  /// the gang can get without waiting. After a checkpoint, only `minimum_rank_count` lets the count change.
  uint32_t minimum_initial_rank_count = 0;
};

struct Job {
  std::string name;
  std::vector<Stage> stages;
  int32_t priority = 0;                      ///< Higher runs first.
  std::vector<std::string> required_labels;  ///< Restricts processes and replicas to workers with them all.
  Duration queue_timeout = std::chrono::hours(1);
  /// A user's submissions with one key create one job. By default each Client::submit_job has its own key.
  std::string submission_key;

  StageIndex add_stage(Stage stage) {
    stages.push_back(std::move(stage));
    return {static_cast<uint32_t>(stages.size() - 1)};
  }
};

}  // namespace lockstep
