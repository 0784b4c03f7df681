#include "coordinator/core/jobs/client_service.h"

#include <algorithm>
#include <limits>

#include "common/error_message.h"
#include "coordinator/core/access_token.h"
#include "coordinator/core/records/record_keys.h"
#include "storage/format/block_grant.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumUserNameSizeBytes = 256;
constexpr size_t kMaximumSessionWaiterCount = 65'536;
constexpr double kMaximumWaitSeconds = 30.0 * 24 * 3600;

std::vector<proto::BlockId*> list_uploaded_blocks(proto::JobSpec& spec) {
  std::vector<proto::BlockId*> ids;
  for (proto::Program& program : *spec.mutable_programs()) {
    for (proto::ProgramFile& file : *program.mutable_files())
      ids.push_back(file.mutable_block()->mutable_id());
  }
  for (proto::Stage& stage : *spec.mutable_stages()) {
    for (proto::StageInput& input : *stage.mutable_inputs()) {
      if (!input.has_uploaded()) continue;
      for (proto::Part& part : *input.mutable_uploaded()->mutable_parts())
        ids.push_back(part.mutable_block()->mutable_id());
    }
  }
  return ids;
}

std::vector<std::string> list_dataset_names(const proto::JobSpec& spec) {
  std::vector<std::string> names;
  for (const proto::Stage& stage : spec.stages()) {
    if (!stage.saved_name().empty()) names.push_back(stage.saved_name());
    for (const proto::StageInput& input : stage.inputs()) {
      if (input.has_stream_name()) names.push_back(input.stream_name());
      if (input.has_dataset_name()) names.push_back(input.dataset_name());
    }
  }
  return names;
}

std::vector<std::string> list_saved_names(const JobArchive& archive, const proto::GetOutput& request) {
  const JobArchive::EndedJob* job = archive.find_job({request.job_id()});
  if (job == nullptr) return {};
  for (const proto::EndedJobRecord::Output& output : job->record.outputs()) {
    if (output.stage_index() == request.stage_index() && output.has_saved_name())
      return {output.saved_name()};
  }
  return {};
}

}  // namespace

Status ClientService::load_token_key(const RecordSnapshot& snapshot) {
  if (snapshot.bodies.contains(kTokenKeyRecordKey))
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kTokenKeyRecordKey, token_key_));
  const std::string fingerprint = compute_key_fingerprint(context_.options.data_key);
  if (token_key_.data_key_fingerprint() == fingerprint) return {};
  // The record of an earlier release has no fingerprint, and keeps its key.
  if (token_key_.key().empty() || !token_key_.data_key_fingerprint().empty())
    token_key_.set_key(context_.options.initial_token_key);
  token_key_.set_data_key_fingerprint(fingerprint);
  context_.writer.put_record(kTokenKeyRecordKey, token_key_);
  return {};
}

void ClientService::handle_request(ConnectionId connection_id, const PeerIdentity& identity,
                                   const proto::ClientRequest& request) {
  const Caller caller{connection_id, request.request_id()};
  const Status status = request.has_open_session() ? open_session(caller, identity, request.open_session())
                                                   : dispatch_request(caller, request);
  if (!status.ok()) send_error(caller, status);
}

void ClientService::handle_connection_closed(ConnectionId connection_id) {
  const auto session = sessions_.extract(connection_id);
  if (!session) return;
  for (const WaiterKey& key : session.mapped().waiters) waiters_.erase(key);
}

Status ClientService::open_session(Caller caller, const PeerIdentity& identity,
                                   const proto::OpenSession& request) {
  if (request.acting_user().size() > kMaximumUserNameSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "acting_user exceeds {} bytes", kMaximumUserNameSizeBytes);
  }
  const bool is_acting = !request.acting_user().empty() && request.acting_user() != identity.name;
  if (is_acting && identity.role != PeerRole::kAdministrator && identity.role != PeerRole::kWorker) {
    return make_error(ErrorCode::kPermissionDenied, "user {} may not act as user {}", identity.name,
                      request.acting_user());
  }
  Session& session = sessions_[caller.connection_id];
  session.session_id = request.session_id();
  session.principal.user = is_acting ? request.acting_user() : identity.name;
  session.principal.is_administrator = identity.role == PeerRole::kAdministrator && !is_acting;
  // An isolated service has its user's certificate, and names that user too. Any user may run a service.
  session.principal.is_service = identity.role != PeerRole::kAdministrator && !request.acting_user().empty();

  proto::ClientResponse response;
  response.mutable_session()->set_user(session.principal.user);
  response.mutable_session()->set_data_key(session.principal.is_administrator
                                               ? context_.options.data_key
                                               : storage::derive_user_key(context_.options.data_key));
  // A client that comes from a newer leader must not read the older state of a deposed one.
  context_.writer.submit_barrier([this, caller, response] { send_response(caller, response); });
  return {};
}

Status ClientService::dispatch_request(Caller caller, const proto::ClientRequest& request) {
  const auto entry = sessions_.find(caller.connection_id);
  if (entry == sessions_.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the first request of a connection must be OpenSession");
  }
  Session& session = entry->second;
  proto::ClientResponse response;
  switch (request.request_case()) {
    case proto::ClientRequest::kSubmitJob:
      execute_when_resident(caller, list_dataset_names(request.submit_job().spec()),
                            [this, caller, submission = request.submit_job()](const Session& current) {
                              return submit_job(caller, current, submission);
                            });
      return {};
    case proto::ClientRequest::kCancelJob:
      return cancel_job(caller, session, {request.cancel_job().job_id()});
    case proto::ClientRequest::kDeleteJobOutput:
      return delete_job_output(caller, session, {request.delete_job_output().job_id()});
    case proto::ClientRequest::kReleaseWorker:
      if (!session.principal.is_administrator)
        return {ErrorCode::kPermissionDenied, "only an administrator may release a worker"};
      LOCKSTEP_RETURN_IF_ERROR(
          context_.health_service.release_worker({request.release_worker().worker_id()}));
      context_.writer.call_when_durable([this, caller] { send_response(caller, {}); });
      return {};
    case proto::ClientRequest::kGetOutput:
      execute_when_resident(caller, list_saved_names(jobs_.get_archive(), request.get_output()),
                            [this, caller, output = request.get_output()](const Session& current) {
                              return get_output(caller, current, output);
                            });
      return {};
    case proto::ClientRequest::kGetLogs:
      LOCKSTEP_RETURN_IF_ERROR(jobs_.check_access(session.principal, {request.get_logs().job_id()}));
      return wait_for_job(caller, session, request);
    case proto::ClientRequest::kGetJob:
      return wait_for_job(caller, session, request);
    case proto::ClientRequest::kSetAccount:
    case proto::ClientRequest::kDeleteAccount:
      LOCKSTEP_RETURN_IF_ERROR(
          request.has_set_account()
              ? jobs_.get_accounts().set_account(session.principal, request.set_account())
              : jobs_.get_accounts().delete_account(session.principal, request.delete_account()));
      context_.writer.call_when_durable([this, caller] { send_response(caller, {}); });
      return {};
    case proto::ClientRequest::kStorage:
      if (!session.principal.is_service)
        LOCKSTEP_RETURN_IF_ERROR(
            jobs_.get_accounts().check_storage_request(session.principal.user, request.storage()));
      context_.catalog->handle_request({caller.connection_id.value, caller.request_id, session.session_id,
                                        session.principal.user, session.principal.is_administrator},
                                       request.storage());
      return {};
    case proto::ClientRequest::kGetTimeline: {
      const JobId job_id{request.get_timeline().job_id()};
      LOCKSTEP_RETURN_IF_ERROR(jobs_.check_access(session.principal, job_id));
      *response.mutable_logs() =
          jobs_.get_timeline_store().read_page(job_id, request.get_timeline().cursor());
      break;
    }
    case proto::ClientRequest::kGetPreview: {
      const proto::GetPreview& preview = request.get_preview();
      LOCKSTEP_RETURN_IF_ERROR(jobs_.check_access(session.principal, {preview.job_id()}));
      const auto image =
          jobs_.get_telemetry({preview.job_id()})[preview.stage_index()].previews[preview.name()].image;
      if (!image) return make_error(ErrorCode::kNotFound, "the stage has no preview of this name");
      *response.mutable_preview() = *image;
      break;
    }
    case proto::ClientRequest::kListJobs:
      *response.mutable_jobs() = jobs_.list_jobs(session.principal, std::numeric_limits<size_t>::max());
      break;
    case proto::ClientRequest::kGetCluster:
      *response.mutable_cluster() = describe_cluster(session.principal);
      break;
    case proto::ClientRequest::kPing:
      break;
    default:
      return make_error(ErrorCode::kInvalidArgument,
                        "the request is of a kind that this coordinator does not know");
  }
  send_response(caller, std::move(response));
  return {};
}

void ClientService::execute_when_resident(Caller caller, std::vector<std::string> dataset_names,
                                          std::function<Status(const Session&)> execute_request) {
  context_.catalog->page_in_datasets(std::move(dataset_names),
                                     [this, caller, execute = std::move(execute_request)](Status status) {
                                       const auto session = sessions_.find(caller.connection_id);
                                       if (session == sessions_.end()) return;
                                       if (status.ok()) status = execute(session->second);
                                       if (!status.ok()) send_error(caller, status);
                                     });
}

Status ClientService::submit_job(Caller caller, const Session& session, const proto::SubmitJob& request) {
  for (const proto::Stage& stage : request.spec().stages()) {
    for (const proto::StageInput& input : stage.inputs()) {
      const std::string& name = input.has_stream_name() ? input.stream_name() : input.dataset_name();
      LOCKSTEP_RETURN_IF_ERROR(context_.catalog->check_dataset_readable(session.principal, name));
    }
  }
  // Workers read the job's blocks with the data key, on behalf of the user.
  proto::SubmitJob submission = request;
  const std::string& data_key = context_.options.data_key;
  const bool needs_grants = !session.principal.is_administrator && !data_key.empty();
  for (proto::BlockId* id : list_uploaded_blocks(*submission.mutable_spec())) {
    if (needs_grants && !storage::has_grant(data_key, storage::BlockOperation::kRead, *id))
      return storage::make_missing_grant_error();
    id->clear_grant();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, jobs_.submit_job(session.principal, submission));
  proto::ClientResponse response;
  response.set_job_id(job_id.value);
  context_.writer.call_when_durable([this, caller, response] { send_response(caller, response); });
  return {};
}

Status ClientService::cancel_job(Caller caller, const Session& session, JobId job_id) {
  LOCKSTEP_RETURN_IF_ERROR(jobs_.check_access(session.principal, job_id));
  if (JobController* job = jobs_.find_controller(job_id)) job->cancel_job(session.principal.user);
  jobs_.update_plans();
  context_.writer.call_when_durable([this, caller] { send_response(caller, {}); });
  return {};
}

Status ClientService::delete_job_output(Caller caller, const Session& session, JobId job_id) {
  LOCKSTEP_RETURN_IF_ERROR(jobs_.check_access(session.principal, job_id));
  LOCKSTEP_RETURN_IF_ERROR(jobs_.delete_outputs(job_id));
  context_.writer.call_when_durable([this, caller] { send_response(caller, {}); });
  return {};
}

Status ClientService::get_output(Caller caller, const Session& session, const proto::GetOutput& request) {
  const JobId job_id{request.job_id()};
  LOCKSTEP_RETURN_IF_ERROR(jobs_.check_access(session.principal, job_id));
  proto::ClientResponse response;
  proto::Manifest& manifest = *response.mutable_manifest();
  const StageKey stage{job_id, request.stage_index()};
  if (request.is_prefetch()) {
    LOCKSTEP_ASSIGN_OR_RETURN(manifest, jobs_.get_checkpointed_output(stage));
  } else {
    const auto cursor = request.has_cursor() ? std::optional(request.cursor()) : std::nullopt;
    LOCKSTEP_ASSIGN_OR_RETURN(ManifestPage page, jobs_.get_output(stage, cursor));
    manifest = std::move(page.manifest);
    response.set_next_cursor(page.next_index);
  }
  context_.catalog->lease_manifest(manifest);
  context_.catalog->fill_locations(manifest);
  if (!session.principal.is_administrator) storage::add_read_grants(context_.options.data_key, manifest);
  send_response(caller, std::move(response));
  return {};
}

Status ClientService::wait_for_job(Caller caller, Session& session, const proto::ClientRequest& request) {
  const JobId job_id{request.has_get_job() ? request.get_job().job_id() : request.get_logs().job_id()};
  const double wait_seconds =
      request.has_get_job() ? request.get_job().wait_seconds() : request.get_logs().wait_seconds();
  if (answer_if_ready(caller, request, /*has_timed_out=*/!(wait_seconds > 0))) return {};
  if (session.waiters.size() >= kMaximumSessionWaiterCount) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the session has reached its limit of {} waiting requests", kMaximumSessionWaiterCount);
  }
  const WaiterKey key{job_id, ++waiter_count_};
  session.waiters.insert(key);
  Waiter& waiter = waiters_.try_emplace(key, context_.clock).first->second;
  waiter.caller = caller;
  waiter.request = request;
  waiter.timeout.start(from_seconds(std::min(wait_seconds, kMaximumWaitSeconds)),
                       [this, key] { poll_waiter(key, /*has_timed_out=*/true); });
  return {};
}

proto::ClusterInfo ClientService::describe_cluster(const Principal& principal) const {
  proto::ClusterInfo info = jobs_.describe_cluster();
  if (const proto::Account* account = context_.scheduler.find_account(principal.user))
    info.set_account_name(account->name());
  for (const proto::CoordinatorInfo& coordinator : info.coordinators()) {
    if (!coordinator.is_leader() || coordinator.dashboard_address().empty()) continue;
    const double expiration_time =
        context_.clock.get_unix_time() + to_seconds(context_.options.dashboard_token_lifetime);
    info.set_dashboard_url(fmt::format("http://{}/#token={}", coordinator.dashboard_address(),
                                       issue_access_token(get_token_key(), principal, expiration_time)));
    if (principal.is_administrator) info.set_metrics_token(issue_metrics_token(get_token_key()));
  }
  return info;
}

bool ClientService::answer_if_ready(Caller caller, const proto::ClientRequest& request, bool has_timed_out) {
  proto::ClientResponse response;
  if (request.has_get_logs()) {
    *response.mutable_logs() = jobs_.read_logs({request.get_logs().job_id()}, request.get_logs().cursor());
    if (!has_timed_out && response.logs().chunks().empty() && !response.logs().is_complete()) return false;
  } else {
    const JobId job_id{request.get_job().job_id()};
    const bool is_active =
        jobs_.find_controller(job_id) != nullptr && jobs_.get_archive().find_job(job_id) == nullptr;
    if (!has_timed_out && is_active) return false;
    const Principal& principal = sessions_.at(caller.connection_id).principal;
    Result<proto::JobInfo> info =
        jobs_.describe_job(principal, job_id, request.get_job().includes_processes());
    if (!info.ok()) {
      send_error(caller, info.status());
      return true;
    }
    *response.mutable_job() = std::move(*info);
  }
  send_response(caller, std::move(response));
  return true;
}

void ClientService::answer_waiting_requests() {
  for (const JobId job_id : std::exchange(context_.updated_jobs, {})) {
    for (auto waiter = waiters_.lower_bound({job_id, 0});
         waiter != waiters_.end() && waiter->first.first == job_id;) {
      poll_waiter((waiter++)->first, /*has_timed_out=*/false);
    }
  }
}

void ClientService::poll_waiter(WaiterKey key, bool has_timed_out) {
  const Waiter& waiter = waiters_.at(key);
  if (!answer_if_ready(waiter.caller, waiter.request, has_timed_out)) return;
  sessions_.at(waiter.caller.connection_id).waiters.erase(key);
  waiters_.erase(key);
}

void ClientService::send_response(Caller caller, proto::ClientResponse response) {
  response.set_request_id(caller.request_id);
  context_.outbox.send_response(caller.connection_id, response);
}

void ClientService::send_error(Caller caller, const Status& error) {
  proto::ClientResponse response;
  *response.mutable_error() = to_proto(error);
  if (error.code() != ErrorCode::kNotFound) {
    send_response(caller, std::move(response));
    return;
  }
  // A deposed leader does not know what its successor has created.
  context_.writer.submit_barrier([this, caller, response] { send_response(caller, response); });
}

}  // namespace lockstep::coordinator
