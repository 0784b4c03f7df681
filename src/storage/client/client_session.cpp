#include "storage/client/client_session.h"

#include "common/error_message.h"

namespace lockstep::storage {
namespace {

constexpr Duration kRenewalInterval = std::chrono::seconds(1);
constexpr Duration kReleaseTimeout = std::chrono::milliseconds(200);
/// Longer than the restart of a worker or the failover of a coordinator.
constexpr Duration kReadTimeout = std::chrono::seconds(15);

Result<wire::CatalogResponse> parse_response(const Result<proto::StorageResponse>& envelope) {
  LOCKSTEP_RETURN_IF_ERROR(envelope.status());
  wire::CatalogResponse response;
  if (!response.ParseFromString(envelope->body())) {
    return make_error(ErrorCode::kInternal, "the coordinator's storage response is malformed");
  }
  LOCKSTEP_RETURN_IF_ERROR(to_status(response.error()));
  return response;
}

}  // namespace

void run_on_loop(EventLoop& loop, const Callback& work) {
  start_on_loop<bool>(loop, [&](const auto& on_done) {
    work();
    on_done(true);
  }).wait();
}

ClientSession::ClientSession(EventLoop& loop, StorageClientOptions options)
    : loop_(loop),
      options_(std::move(options)),
      context_{.peers = {loop, options_.data_key},
               .send_lookup = std::bind_front(&ClientSession::send_lookup, this),
               .holder_wait_timeout = kReadTimeout},
      renewal_timer_(loop) {
  renewal_timer_.start_periodic(kRenewalInterval, [this] { send_periodic_renewal(); });
}

void ClientSession::send_request(const wire::CatalogRequest& request, ResponseCallback on_response) {
  proto::StorageRequest envelope;
  envelope.set_body(request.SerializeAsString());
  options_.send_request(
      std::move(envelope),
      guard_callback(lifetime_, [on_response = std::move(on_response)](const auto& response) {
        on_response(parse_response(response));
      }));
}

void ClientSession::send_lookup(wire::Lookup lookup, LookupCallback on_result) {
  wire::CatalogRequest request;
  *request.mutable_lookup() = std::move(lookup);
  send_request(request, [on_result = std::move(on_result)](const Result<wire::CatalogResponse>& response) {
    if (!response.ok()) return on_result(response.status());
    on_result(response->lookup_result());
  });
}

Result<wire::CatalogResponse> ClientSession::execute_request(const wire::CatalogRequest& request) {
  return start_request(request).get();
}

Status ClientSession::execute_request_once(wire::CatalogRequest request) {
  wire::RequestIdentity& identity = *request.mutable_identity();
  std::unique_lock lock(request_numbers_mutex_);
  identity.set_number(++last_request_number_);
  identity.mutable_pending_numbers()->Add(pending_request_numbers_.begin(), pending_request_numbers_.end());
  pending_request_numbers_.insert(identity.number());
  lock.unlock();
  Status status = execute_request(request).status();
  lock.lock();
  pending_request_numbers_.erase(identity.number());
  return status;
}

std::future<Result<wire::CatalogResponse>> ClientSession::start_request(const wire::CatalogRequest& request) {
  return start_on_loop<Result<wire::CatalogResponse>>(loop_, [this, request](ResponseCallback on_response) {
    send_request(request, std::move(on_response));
  });
}

std::shared_ptr<const void> ClientSession::acquire_lease(std::set<uint64_t> writer_ids,
                                                         const std::vector<std::string>& required_labels) {
  const std::lock_guard lock(leases_->mutex);
  leases_->writer_ids.insert(writer_ids.begin(), writer_ids.end());
  if (!required_labels.empty())
    leases_->writer_ids_by_labels[required_labels].insert(writer_ids.begin(), writer_ids.end());
  return {leases_.get(), [leases = leases_, writer_ids = std::move(writer_ids)](const void*) {
            const std::lock_guard release_lock(leases->mutex);
            for (const uint64_t writer_id : writer_ids)
              leases->writer_ids.erase(leases->writer_ids.find(writer_id));
          }};
}

std::optional<wire::CatalogRequest> ClientSession::make_renewal(bool releases_all) {
  const std::lock_guard lock(leases_->mutex);
  const bool has_leases = !releases_all && !leases_->writer_ids.empty();
  if (!std::exchange(leases_->is_known_to_catalog, has_leases) && !has_leases) return std::nullopt;
  wire::CatalogRequest request;
  wire::SessionLeases& renewal = *request.mutable_leases();
  renewal.set_sequence_number(++leases_->sequence_number);
  if (has_leases) renewal.mutable_writer_ids()->Add(leases_->writer_ids.begin(), leases_->writer_ids.end());
  for (auto& [labels, writer_ids] : leases_->writer_ids_by_labels) {
    std::erase_if(writer_ids, [&](uint64_t writer_id) {
      return !has_leases || !leases_->writer_ids.contains(writer_id);
    });
    if (writer_ids.empty()) continue;
    wire::LabeledUploads& uploads = *renewal.add_labeled_uploads();
    uploads.mutable_required_labels()->Add(labels.begin(), labels.end());
    uploads.mutable_writer_ids()->Add(writer_ids.begin(), writer_ids.end());
  }
  return request;
}

Status ClientSession::renew_leases() {
  const std::optional<wire::CatalogRequest> request = make_renewal(/*releases_all=*/false);
  return request ? execute_request(*request).status() : Status();
}

void ClientSession::release_leases() {
  run_on_loop(loop_, [this] { renewal_timer_.cancel(); });
  // Without an answer, the leases expire.
  if (const auto request = make_renewal(/*releases_all=*/true))
    start_request(*request).wait_for(kReleaseTimeout);
}

void ClientSession::hold_lease(std::shared_ptr<const void> lease, Duration duration) {
  held_leases_.emplace(Clock::now() + duration, std::move(lease));
}

void ClientSession::prepare_connections(std::span<const proto::WorkerAddress> workers) {
  for (const proto::WorkerAddress& worker : workers) unprepared_workers_[worker.worker_id()] = worker;
  if (!preparation_timer_.is_pending()) prepare_next_connections();
}

void ClientSession::prepare_next_connections() {
  constexpr int kStepConnectionCount = 8;
  constexpr Duration kStepInterval = std::chrono::milliseconds(50);
  for (int count = 0; count < kStepConnectionCount && !unprepared_workers_.empty(); ++count)
    context_.peers.prepare_connection(unprepared_workers_.extract(unprepared_workers_.begin()).mapped());
  if (!unprepared_workers_.empty())
    preparation_timer_.start(kStepInterval, [this] { prepare_next_connections(); });
}

void ClientSession::send_periodic_renewal() {
  held_leases_.erase(held_leases_.begin(), held_leases_.upper_bound(Clock::now()));
  if (is_renewal_in_flight_) return;
  const std::optional<wire::CatalogRequest> request = make_renewal(/*releases_all=*/false);
  if (!request) return;
  is_renewal_in_flight_ = true;
  send_request(*request, [this](const Result<wire::CatalogResponse>&) { is_renewal_in_flight_ = false; });
}

}  // namespace lockstep::storage
