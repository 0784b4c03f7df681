#include "lockstep/client.h"

#include <fmt/format.h>

#include <future>
#include <set>
#include <thread>

#include "client/coordinator_channel.h"
#include "client/info_conversion.h"
#include "client/job_uploader.h"
#include "client/output_prefetch.h"
#include "client/trace_builder.h"
#include "cluster/configuration.h"
#include "common/process_bound.h"
#include "common/random.h"
#include "common/thread.h"
#include "storage/format/manifest_pages.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumRequestSizeBytes = size_t{4} << 20;
constexpr size_t kSubmissionKeySizeBytes = 16;
constexpr Duration kMaximumPollDuration = std::chrono::seconds(10);
/// Half of the usual limit of open files.
constexpr size_t kMaximumPreparedConnectionCount = 512;

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

/// Without this check, the upload of a job with a mistyped label would wait for its timeout.
Status check_labels_exist(Client& client, const std::vector<std::string>& labels) {
  if (labels.empty()) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  for (const WorkerInfo& worker : cluster.workers) {
    const auto has_label = [&](const std::string& label) {
      return std::ranges::count(worker.labels, label) > 0;
    };
    if (std::ranges::all_of(labels, has_label)) return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "no worker has the labels '{}'", fmt::join(labels, ","));
}

/// Presents blocking calls over a CoordinatorChannel and a StorageClient that share a background thread.
class ClusterClient final : public Client, public ProcessBound<ClusterClient> {
 public:
  ClusterClient(const ClientConfiguration& configuration, const TlsContext& tls_context,
                const proto::OpenSession& session, Duration request_timeout)
      : request_timeout_(std::min(request_timeout, Duration::max() - kMaximumPollDuration)),
        channel_(loop_, configuration.coordinators, tls_context, session),
        loop_thread_(start_thread_without_signals([this] { loop_.run(); })) {}

  ~ClusterClient() override {
    prefetcher_.reset();
    uploader_.reset();
    storage_.reset();
    loop_.stop();
    loop_thread_.join();
  }

  Status wait_for_session() {
    proto::ClientRequest request;
    request.mutable_open_session();
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
    storage_ = StorageClient::create(
        loop_, {.data_key = response.session().data_key(),
                .send_request = std::bind_front(&ClusterClient::send_storage_request, this)});
    uploader_.emplace(*storage_);
    prefetcher_.emplace(std::bind_front(&StorageClient::open_manifest, storage_.get()));
    return {};
  }

  Result<JobId> submit_job(const Job& job) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    LOCKSTEP_RETURN_IF_ERROR(check_labels_exist(*this, job.required_labels));
    LOCKSTEP_ASSIGN_OR_RETURN(UploadedJob uploaded, uploader_->upload_job(job));
    proto::ClientRequest request;
    request.mutable_submit_job()->set_submission_key(
        job.submission_key.empty() ? generate_random_bytes(kSubmissionKeySizeBytes) : job.submission_key);
    *request.mutable_submit_job()->mutable_spec() = std::move(uploaded.spec);
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
    return JobId{response.job_id()};
  }

  Result<JobInfo> get_job(JobId job_id) override { return poll_job(job_id, {}, /*includes_processes=*/true); }

  Result<JobInfo> wait_for_job(JobId job_id, Duration timeout) override {
    const TimePoint start_time = Clock::now();
    while (true) {
      const Duration wait_duration =
          std::clamp(timeout - (Clock::now() - start_time), {}, kMaximumPollDuration);
      LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, poll_job(job_id, wait_duration, /*includes_processes=*/false));
      if (job.has_ended() || Clock::now() - start_time >= timeout) return job;
    }
  }

  Result<std::vector<JobInfo>> list_jobs() override {
    proto::ClientRequest request;
    request.mutable_list_jobs();
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
    return from_proto(response.jobs());
  }

  Status cancel_job(JobId job_id) override {
    proto::ClientRequest request;
    request.mutable_cancel_job()->set_job_id(job_id.value);
    return call_coordinator(request).status();
  }

  Status delete_job_output(JobId job_id) override {
    proto::ClientRequest request;
    request.mutable_delete_job_output()->set_job_id(job_id.value);
    return call_coordinator(request).status();
  }

  Result<LogPage> read_logs(JobId job_id, uint64_t cursor, Duration timeout) override {
    const TimePoint start_time = Clock::now();
    proto::ClientRequest request;
    request.mutable_get_logs()->set_job_id(job_id.value);
    request.mutable_get_logs()->set_cursor(cursor);
    while (true) {
      const Duration wait_duration =
          std::clamp(timeout - (Clock::now() - start_time), {}, kMaximumPollDuration);
      request.mutable_get_logs()->set_wait_seconds(to_seconds(wait_duration));
      LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response,
                                call_coordinator(request, wait_duration));
      LogPage page = from_proto(response.logs());
      if (page.is_complete || !page.chunks.empty() || Clock::now() - start_time >= timeout) return page;
    }
  }

  Result<std::string> read_timeline(JobId job_id) override {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_job(job_id));
    TraceBuilder trace;
    proto::ClientRequest request;
    request.mutable_get_timeline()->set_job_id(job_id.value);
    while (true) {
      LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
      for (const proto::LogChunk& chunk : response.logs().chunks())
        LOCKSTEP_RETURN_IF_ERROR(trace.add_batch(chunk));
      if (response.logs().is_complete()) return trace.format_json(job);
      request.mutable_get_timeline()->set_cursor(response.logs().next_cursor());
    }
  }

  Result<Preview> read_preview(JobId job_id, StageIndex stage_index, std::string_view name) override {
    proto::ClientRequest request;
    request.mutable_get_preview()->set_job_id(job_id.value);
    request.mutable_get_preview()->set_stage_index(stage_index.value);
    request.mutable_get_preview()->set_name(std::string(name));
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
    return Preview{response.preview().height(), response.preview().width(), response.preview().pixels()};
  }

  Result<ClusterInfo> get_cluster() override {
    proto::ClientRequest request;
    request.mutable_get_cluster();
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
    return from_proto(response.cluster());
  }

  Result<std::unique_ptr<RecordReader>> open_output(JobId job_id, StageIndex stage_index) override {
    proto::ClientRequest request;
    request.mutable_get_output()->set_job_id(job_id.value);
    request.mutable_get_output()->set_stage_index(stage_index.value);
    storage::ManifestAssembler assembler;
    request.mutable_get_output()->set_cursor(0);
    do {
      LOCKSTEP_ASSIGN_OR_RETURN(proto::ClientResponse response, call_coordinator(request));
      assembler.add_page(std::move(*response.mutable_manifest()));
      request.mutable_get_output()->set_cursor(response.next_cursor());
    } while (request.get_output().cursor() != 0);
    return prefetcher_->open_manifest({job_id, stage_index.value}, assembler.take_manifest());
  }

  Status prepare_output(JobId job_id, StageIndex stage_index) override {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_job(job_id));
    if (stage_index.value >= job.stages.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "stage_index {} is not below the stage count {} of job {}", stage_index.value,
                        job.stages.size(), job_id);
    }
    const std::vector<AttemptInfo>& attempts = job.stages[stage_index.value].attempts;
    if (attempts.empty()) return {};
    std::set<uint32_t> worker_ids;
    for (const ProcessInfo& rank : attempts.back().ranks) {
      if (worker_ids.size() < kMaximumPreparedConnectionCount) worker_ids.insert(rank.worker_id);
    }
    proto::ClientRequest request;
    request.mutable_get_cluster();
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request));
    std::vector<proto::WorkerAddress> addresses;
    for (const proto::WorkerInfo& worker : response.cluster().workers()) {
      if (worker_ids.contains(worker.address().worker_id())) addresses.push_back(worker.address());
    }
    storage_->prepare_connections(std::move(addresses));

    request.mutable_get_output()->set_job_id(job_id.value);
    request.mutable_get_output()->set_stage_index(stage_index.value);
    request.mutable_get_output()->set_is_prefetch(true);
    // A stage without a checkpoint has nothing to prefetch.
    if (Result<proto::ClientResponse> stored = call_coordinator(request); stored.ok())
      prefetcher_->prefetch_parts({job_id, stage_index.value}, std::move(*stored->mutable_manifest()));
    return {};
  }

  Result<std::unique_ptr<RecordReader>> open_dataset(std::string_view name) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->open_dataset(name);
  }

  Result<std::unique_ptr<RecordReader>> open_intact_records(
      std::string_view name, std::function<void(const Status&)> handle_loss) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->open_intact_records(name, std::move(handle_loss));
  }

  Result<DatasetInfo> get_dataset(std::string_view name) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->get_dataset(name);
  }

  Result<std::vector<DatasetInfo>> list_datasets(std::string_view name_prefix,
                                                 uint32_t newest_count) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->list_datasets(name_prefix, newest_count);
  }

  Result<DatasetChanges> wait_for_dataset_changes(std::string_view name_prefix, DatasetCursor cursor,
                                                  Duration timeout) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->wait_for_dataset_changes(name_prefix, cursor, timeout);
  }

  Result<DatasetChanges> wait_for_dataset_updates(std::string_view name_prefix, DatasetCursor cursor,
                                                  Duration timeout) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->wait_for_dataset_changes(name_prefix, cursor, timeout, /*needs_deletions=*/false);
  }

  Result<std::vector<DatasetInfo>> list_oldest_datasets(std::string_view name_prefix, uint32_t count,
                                                        double minimum_creation_time) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->list_oldest_datasets(name_prefix, count, minimum_creation_time);
  }

  Result<uint64_t> sum_dataset_sizes(std::string_view name_prefix) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->sum_dataset_sizes(name_prefix);
  }

  Status set_dataset_shared(std::string_view name, std::string_view user, bool is_shared) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->set_dataset_shared(name, user, is_shared);
  }

  Status delete_dataset(std::string_view name) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->delete_dataset(name);
  }

  Status delete_datasets(const std::vector<std::string>& names,
                         const DatasetInfo* unchanged_dataset) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->delete_datasets(names, unchanged_dataset);
  }

  Status create_stream(std::string_view name, const StreamOptions& options) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->create_stream(name, options);
  }

  Result<std::unique_ptr<StreamWriter>> open_stream_writer(std::string_view name,
                                                           const StreamWriterOptions& options) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->open_stream_writer(name, options);
  }

  Status set_stream_attribute(std::string_view name, std::string_view key, std::string_view value,
                              std::optional<std::string_view> expected_value) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->set_stream_attribute(name, key, value, expected_value);
  }

  Status seal_stream(std::string_view name) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->seal_stream(name);
  }

  Status set_worker_draining(uint32_t worker_id, bool is_draining) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    return storage_->set_worker_draining(worker_id, is_draining);
  }

  Status set_account(const Account& account) override {
    proto::ClientRequest request;
    *request.mutable_set_account() = to_proto(account);
    return call_coordinator(request).status();
  }

  Status delete_account(std::string_view name) override {
    proto::ClientRequest request;
    request.set_delete_account(std::string(name));
    return call_coordinator(request).status();
  }

  Status release_worker(uint32_t worker_id) override {
    proto::ClientRequest request;
    request.mutable_release_worker()->set_worker_id(worker_id);
    return call_coordinator(request).status();
  }

 private:
  /// `wait_duration` is how long the request asks the coordinator to wait.
  Result<proto::ClientResponse> call_coordinator(const proto::ClientRequest& request,
                                                 Duration wait_duration = {}) {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    if (request.ByteSizeLong() > kMaximumRequestSizeBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the request has {} bytes, which exceeds the limit of {}", request.ByteSizeLong(),
                        kMaximumRequestSizeBytes);
    }
    const auto promise = std::make_shared<std::promise<Result<proto::ClientResponse>>>();
    auto future = promise->get_future();
    loop_.post([this, &request, wait_duration, promise] {
      channel_.send_request(
          request, request_timeout_ + wait_duration,
          [promise](Result<proto::ClientResponse> response) { promise->set_value(std::move(response)); });
    });
    return future.get();
  }

  Result<JobInfo> poll_job(JobId job_id, Duration wait_duration, bool includes_processes) {
    proto::ClientRequest request;
    request.mutable_get_job()->set_job_id(job_id.value);
    request.mutable_get_job()->set_wait_seconds(to_seconds(wait_duration));
    request.mutable_get_job()->set_includes_processes(includes_processes);
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, call_coordinator(request, wait_duration));
    return from_proto(response.job());
  }

  void send_storage_request(proto::StorageRequest storage_request,
                            StorageClientOptions::ResponseCallback callback) {
    proto::ClientRequest request;
    *request.mutable_storage() = std::move(storage_request);
    channel_.send_request(std::move(request), request_timeout_,
                          [callback = std::move(callback)](Result<proto::ClientResponse> response) {
                            if (!response.ok()) return callback(response.status());
                            callback(std::move(*response->mutable_storage()));
                          });
  }

  const Duration request_timeout_;  ///< Adding kMaximumPollDuration to it does not overflow.
  EventLoop loop_;
  CoordinatorChannel channel_;
  std::thread loop_thread_;
  std::unique_ptr<StorageClient> storage_;
  std::optional<JobUploader> uploader_;
  std::optional<OutputPrefetcher> prefetcher_;
};

}  // namespace

Result<std::unique_ptr<Client>> Client::connect(const ClientOptions& options) {
  const std::string cluster_file = options.cluster_file.empty() ? get_environment_variable("LOCKSTEP_CLUSTER")
                                                                : options.cluster_file.native();
  if (cluster_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no cluster is selected: pass its client.toml with --cluster, or set LOCKSTEP_CLUSTER");
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ClientConfiguration configuration, load_client_configuration(cluster_file));
  LOCKSTEP_ASSIGN_OR_RETURN(const TlsContext tls_context, TlsContext::load(configuration.credentials));
  proto::OpenSession session;
  session.set_session_id(generate_random_id());
  session.set_acting_user(options.acting_user.empty() ? get_environment_variable("LOCKSTEP_USER")
                                                      : options.acting_user);
  auto client = std::make_unique<ClusterClient>(configuration, tls_context, session, options.request_timeout);
  LOCKSTEP_RETURN_IF_ERROR(client->wait_for_session());
  return client;
}

}  // namespace lockstep
