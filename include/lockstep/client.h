// The connection to a cluster. Link lockstep_client.
#pragma once

#include <memory>

#include "lockstep/job_info.h"
#include "lockstep/records.h"
#include "lockstep/stream.h"

namespace lockstep {

struct ClientOptions {
  std::filesystem::path cluster_file;  ///< A client.toml. Defaults to LOCKSTEP_CLUSTER.
  /// An administrator may act as another user. Defaults to LOCKSTEP_USER, which workers set for services.
  std::string acting_user;
  /// How long a call keeps reconnecting and repeating its request, in addition to its own wait.
  Duration request_timeout = std::chrono::seconds(60);
};

/// Thread-safe. It follows the leading coordinator; a call that finds none returns kDeadlineExceeded.
/// Jobs belong to the cluster and continue when the client disconnects.
class Client {
 public:
  static Result<std::unique_ptr<Client>> connect(const ClientOptions& options = {});
  virtual ~Client() = default;

  /// Uploads the job's programs and data, and returns once the job is durable.
  /// Returns kInvalidArgument for a gang that exceeds the whole cluster.
  virtual Result<JobId> submit_job(const Job& job) = 0;
  /// Includes AttemptInfo::ranks and StageInfo::running_tasks.
  virtual Result<JobInfo> get_job(JobId job_id) = 0;
  /// Returns when the job has ended or after `timeout`; JobInfo::has_ended tells which. Omits the processes.
  virtual Result<JobInfo> wait_for_job(JobId job_id, Duration timeout) = 0;
  /// Oldest first, without their stages.
  virtual Result<std::vector<JobInfo>> list_jobs() = 0;
  virtual Status cancel_job(JobId job_id) = 0;
  /// Frees the output of an ended job, except for its saved datasets.
  virtual Status delete_job_output(JobId job_id) = 0;
  /// Returns the processes' output from `cursor` (initially 0) on, waiting up to `timeout` for some.
  virtual Result<LogPage> read_logs(JobId job_id, uint64_t cursor, Duration timeout) = 0;
  /// Returns the spans that the job's gangs have recorded so far, as JSON in the Trace Event Format, which
  /// Perfetto opens. Returns kNotFound if the leader has none.
  virtual Result<std::string> read_timeline(JobId job_id) = 0;
  /// Returns the stage's latest preview of this name, or kNotFound if the leader has none.
  virtual Result<Preview> read_preview(JobId job_id, StageIndex stage_index, std::string_view name) = 0;
  virtual Result<ClusterInfo> get_cluster() = 0;

  /// Reads the committed output of a stage with is_output, in partition order. All of it comes from one
  /// attempt. Returns kNotFound before the commit. A reader must not outlive its Client.
  virtual Result<std::unique_ptr<RecordReader>> open_output(JobId job_id, StageIndex stage_index) = 0;
  /// Connects in the background to the workers of a running gang stage, so that a later open_output needs no
  /// new connection. Unused connections close after 20 s, so repeat the call while the gang runs.
  /// It also reads up to 2 GiB of the output that the gang's checkpoints hold into this client's memory.
  virtual Status prepare_output(JobId job_id, StageIndex stage_index) = 0;
  /// Reads a saved dataset, or the acknowledged records of a stream without duplicates.
  virtual Result<std::unique_ptr<RecordReader>> open_dataset(std::string_view name) = 0;
  /// Like open_dataset, but omits the records that have no intact replica, and passes each such kDataLoss
  /// error to `handle_loss`.
  virtual Result<std::unique_ptr<RecordReader>> open_intact_records(
      std::string_view name, std::function<void(const Status&)> handle_loss) = 0;
  virtual Result<DatasetInfo> get_dataset(std::string_view name) = 0;
  /// Lists the datasets that the user may read, sorted by name. A nonzero `newest_count` selects only
  /// that many, by creation time.
  virtual Result<std::vector<DatasetInfo>> list_datasets(std::string_view name_prefix = {},
                                                         uint32_t newest_count = 0) = 0;
  /// The same for the `count` oldest ones that were created at or after `minimum_creation_time`.
  virtual Result<std::vector<DatasetInfo>> list_oldest_datasets(std::string_view name_prefix, uint32_t count,
                                                                double minimum_creation_time = 0) = 0;
  /// Returns the sum of their DatasetInfo::size_bytes, without the cost of listing them.
  virtual Result<uint64_t> sum_dataset_sizes(std::string_view name_prefix) = 0;
  /// Returns once a readable dataset with `name_prefix` has changed after `cursor`, or after `timeout`.
  virtual Result<DatasetChanges> wait_for_dataset_changes(std::string_view name_prefix, DatasetCursor cursor,
                                                          Duration timeout) = 0;
  /// Like wait_for_dataset_changes, but instead of a full listing it returns the datasets that may have
  /// changed since `cursor`. It can therefore miss deletions, and its cost does not grow with old datasets.
  virtual Result<DatasetChanges> wait_for_dataset_updates(std::string_view name_prefix, DatasetCursor cursor,
                                                          Duration timeout) = 0;
  /// Permits or forbids `user` to read a dataset, which is otherwise private to its owner and administrators.
  /// The user "*" stands for all users.
  virtual Status set_dataset_shared(std::string_view name, std::string_view user, bool is_shared) = 0;
  virtual Status delete_dataset(std::string_view name) = 0;
  /// Deletes those of at most 100 `names` that exist. If one of them cannot be deleted, none is.
  /// Returns kAborted if `unchanged_dataset` has since been deleted or replaced, or has other attributes.
  virtual Status delete_datasets(const std::vector<std::string>& names,
                                 const DatasetInfo* unchanged_dataset = nullptr) = 0;

  /// Also succeeds if the user already has a stream of this name, so that several writers can call it.
  virtual Status create_stream(std::string_view name, const StreamOptions& options = {}) = 0;
  virtual Result<std::unique_ptr<StreamWriter>> open_stream_writer(
      std::string_view name, const StreamWriterOptions& options = {}) = 0;
  /// Durably sets an entry of DatasetInfo::attributes, through which a stream's writers can coordinate.
  /// With `expected_value`, it returns kAborted unless the entry exists and has that value.
  virtual Status set_stream_attribute(std::string_view name, std::string_view key, std::string_view value,
                                      std::optional<std::string_view> expected_value = std::nullopt) = 0;
  /// Closes this client's writers of the stream, and ends the stream. It keeps every record that this client
  /// has appended, and every acknowledged record of other clients, whose writers then fail.
  virtual Status seal_stream(std::string_view name) = 0;

  /// Administrators only. A draining worker gets no new work, and its blocks move to other workers.
  virtual Status set_worker_draining(uint32_t worker_id, bool is_draining) = 0;
  /// Administrators only. Creates or replaces the account of this name. ClusterInfo lists the accounts.
  virtual Status set_account(const Account& account) = 0;
  /// Administrators only. Also succeeds if no account has this name.
  virtual Status delete_account(std::string_view name) = 0;
  /// Administrators only. Ends the quarantine of a worker that a job has reported as defective.
  virtual Status release_worker(uint32_t worker_id) = 0;
};

}  // namespace lockstep
