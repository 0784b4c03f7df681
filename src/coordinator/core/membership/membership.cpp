#include "coordinator/core/membership/membership.h"

#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kMinimumAnswerInterval = std::chrono::milliseconds(700);
/// Larger networks can take seconds to set up many paths at once.
constexpr size_t kMaximumFastContactWorkerCount = 128;
/// A worker that receives nothing still sends one heartbeat after the cut, which delays its timeout.
constexpr Duration kCutOffTimeoutReduction = std::chrono::milliseconds(100);
/// At the shortest fence timeout of one node, all workers that failed with it have been silent for longer.
constexpr Duration kOverdueSilence = kHeartbeatInterval + 2 * kTickTolerance;
constexpr uint32_t kMaximumSlotCount = 65'536;
constexpr size_t kMaximumWorkerRecordSizeBytes = 16'384;

proto::WorkerRecord make_worker_record(const proto::RegisterWorker& registration) {
  proto::WorkerRecord record;
  *record.mutable_address() = registration.address();
  record.set_slot_count(registration.slot_count());
  record.set_gpu_count(registration.gpu_count());
  record.set_memory_bytes(registration.memory_bytes());
  *record.mutable_labels() = registration.labels();
  record.set_pid(registration.pid());
  record.set_data_directory(registration.data_directory());
  return record;
}

std::vector<std::string> get_labels(const proto::WorkerRecord& record) {
  return {record.labels().begin(), record.labels().end()};
}

}  // namespace

Status Membership::load_records(const RecordSnapshot& snapshot) {
  for (const std::string& key : snapshot.list_keys(kWorkerKeyPrefix)) {
    proto::WorkerRecord record;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(key, record));
    const WorkerId worker_id{record.address().worker_id()};
    Worker& worker = workers_[worker_id];
    worker.state = record.is_lost() ? State::kLost : State::kSuspect;
    health_.set_worker_live(worker_id, false, clock_.get_active_time());
    if (record.is_lost()) {
      health_.record_worker_lost(worker_id);
      catalog_.disconnect_worker(worker_id);
    } else {
      witnesses_.add_worker(record.address());
      catalog_.expect_worker(worker_id);
    }
    worker.record = std::move(record);
    update_resources(worker_id, worker);
  }
  return {};
}

Status Membership::check_registration(const proto::RegisterWorker& registration, uint64_t incarnation) const {
  const WorkerId worker_id{registration.address().worker_id()};
  if (worker_id.value == 0) return make_error(ErrorCode::kInvalidArgument, "worker_id must be at least 1");
  if (registration.slot_count() > kMaximumSlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "slot_count {} exceeds the limit of {}",
                      registration.slot_count(), kMaximumSlotCount);
  }
  if (make_worker_record(registration).ByteSizeLong() > kMaximumWorkerRecordSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the address, labels and data_directory exceed {} bytes",
                      kMaximumWorkerRecordSizeBytes);
  }
  const auto entry = workers_.find(worker_id);
  if (entry == workers_.end()) return {};
  const Worker& worker = entry->second;
  if (!worker.connection || worker.connection->incarnation == incarnation) return {};
  // The caller repeats its request, because the other process may be a predecessor that will time out.
  return make_error(ErrorCode::kUnavailable, "worker_id {} is in use by process {} on {}", worker_id,
                    worker.record.pid(), worker.record.address().host());
}

void Membership::accept_worker(WorkerConnection connection, const proto::RegisterWorker& registration) {
  const WorkerId worker_id{registration.address().worker_id()};
  Worker& worker = workers_[worker_id];
  close_connection(worker);
  worker.connection = connection;
  worker.interface_addresses = registration.interface_addresses();
  worker_ids_by_connection_[connection.connection_id] = worker_id;

  proto::WorkerRecord record = make_worker_record(registration);
  if (record.SerializeAsString() != worker.record.SerializeAsString()) {
    worker.record = std::move(record);
    writer_.put_record(make_worker_key(worker_id), worker.record);
    update_resources(worker_id, worker);
  }
  set_state(worker_id, worker, State::kLive);
  record_activity(worker_id);
  catalog_.connect_worker(worker.record.address(), get_labels(worker.record));
  witnesses_.add_worker(worker.record.address());

  proto::Command command;
  command.mutable_worker_accepted()->set_worker_timeout_seconds(to_seconds(options_.timeouts.worker_timeout));
  command.mutable_worker_accepted()->set_link_timeout_seconds(to_seconds(options_.timeouts.link_timeout));
  command.mutable_worker_accepted()->set_confirmation_age_seconds(
      to_seconds(options_.get_confirmation_age()));
  outbox_.send_command(connection, command);
}

void Membership::record_activity(WorkerId worker_id) {
  Worker& worker = workers_.at(worker_id);
  worker.sign_of_life_time = worker.last_activity_time = clock_.get_active_time();
  worker.is_cut_off = false;
  worker.peer_silence = {};
  last_activity_time_ = worker.last_activity_time;
  health_.record_activity(worker_id, worker.last_activity_time);
  if (worker.state == State::kSuspect) late_activity_time_ = last_activity_time_;
  set_state(worker_id, worker, State::kLive);
}

bool Membership::record_probe(const proto::Datagram::LeaderProbe& probe) {
  if (!is_known({probe.worker_id()})) return false;
  Worker& worker = workers_.at({probe.worker_id()});
  if (!worker.connection || worker.connection->incarnation != probe.incarnation()) return false;
  worker.is_cut_off = probe.is_cut_off();
  worker.congestion_end_time =
      probe.is_cut_off() ? Duration{} : clock_.get_active_time() + options_.timeouts.worker_timeout;
  return true;
}

void Membership::answer_heartbeat(WorkerId worker_id, const proto::Heartbeat& heartbeat) {
  Worker& worker = workers_.at(worker_id);
  worker.acknowledged_unix_time = heartbeat.leader_seconds();
  const Duration now = clock_.get_active_time();
  proto::Command command;
  proto::Heartbeat& answer = *command.mutable_heartbeat();
  for (const proto::LinkReport& link : heartbeat.report().links()) {
    if (has_link_failed(link)) answer.add_unreachable_worker_ids(link.peer().worker_id());
  }
  if (answer.unreachable_worker_ids().empty() && now - worker.last_answer_time < kMinimumAnswerInterval)
    return;
  worker.last_answer_time = now;
  answer.set_leader_seconds(clock_.get_unix_time());
  answer.set_confirmation_age_seconds(to_seconds(options_.get_confirmation_age()));
  send_command(worker_id, command);
  send_witnesses(worker_id);
}

void Membership::send_witnesses(WorkerId worker_id) {
  if (!workers_.at(worker_id).connection) return;
  std::optional<proto::WitnessList> witnesses = witnesses_.take_update(worker_id);
  if (!witnesses) return;
  // The only worker that is not lost would be a majority by itself, also after the others have returned.
  for (auto other = workers_.begin(); witnesses->witnesses().empty() && other != workers_.end(); ++other) {
    if (other->first != worker_id) *witnesses->add_witnesses() = other->second.record.address();
  }
  proto::Command command;
  *command.mutable_set_witnesses() = *std::move(witnesses);
  send_command(worker_id, command);
}

bool Membership::has_link_failed(const proto::LinkReport& link) const {
  if (link.state() != proto::LINK_STATE_SILENT || !is_known({link.peer().worker_id()})) return false;
  if (link.is_first_contact() && workers_.size() > kMaximumFastContactWorkerCount) return false;
  // A round trip that began after the first probe has overtaken it, so no queue or pause of the peer holds
  // it. The active time would omit a pause of the leader, during which the silence has continued.
  return workers_.at({link.peer().worker_id()}).acknowledged_unix_time >
         clock_.get_unix_time() - link.unanswered_seconds();
}

void Membership::disconnect_worker(WorkerId worker_id) {
  Worker& worker = workers_.at(worker_id);
  close_connection(worker);
  worker.sign_of_life_time = worker.last_activity_time = clock_.get_active_time();
  set_state(worker_id, worker, State::kSuspect);
}

void Membership::mark_worker_lost(WorkerId worker_id) {
  Worker& worker = workers_.at(worker_id);
  close_connection(worker);
  set_state(worker_id, worker, State::kLost);
  catalog_.disconnect_worker(worker_id);
  health_.record_worker_lost(worker_id);
  worker.record.set_is_lost(true);
  writer_.put_record(make_worker_key(worker_id), worker.record);
  // A leader that is cut off with a few workers cannot write, so those never become a majority.
  writer_.call_when_durable([this, worker_id] {
    if (is_lost(worker_id)) witnesses_.remove_worker(worker_id);
  });
}

void Membership::publish_health(WorkerId worker_id) {
  const WorkerCondition condition = health_.get_condition(worker_id);
  scheduler_.set_worker_condition(worker_id, condition);
  catalog_.set_worker_health(worker_id, is_live(worker_id) ? condition.state : HealthState::kQuarantined);
}

std::vector<WorkerId> Membership::check_workers() {
  std::vector<WorkerId> suspects;
  size_t live_count = 0;
  for (auto& [worker_id, worker] : workers_) {
    if (worker.state == State::kLost) continue;
    update_draining(worker_id, worker);
    const Duration silence = clock_.get_active_time() - worker.last_activity_time;
    if (silence >= options_.timeouts.get_suspicion_timeout()) {
      set_state(worker_id, worker, State::kSuspect);
      suspects.push_back(worker_id);
    }
    live_count += worker.state == State::kLive ? 1 : 0;
  }
  // Under an overload, some of the silent workers keep returning. Those of a failed rack do not.
  const bool may_be_overloaded =
      suspects.size() >= live_count ||
      late_activity_time_ > clock_.get_active_time() - options_.timeouts.worker_timeout;
  if (may_be_overloaded && suspects.size() >= (live_count > 0 ? options_.correlated_suspect_count : 2))
    correlated_silence_time_ = clock_.get_active_time();
  std::erase_if(suspects, [this](WorkerId worker_id) { return !has_timed_out(workers_.at(worker_id)); });
  return suspects;
}

bool Membership::has_recent_correlated_silence() const {
  return correlated_silence_time_ &&
         clock_.get_active_time() - *correlated_silence_time_ <= options_.timeouts.worker_timeout;
}

bool Membership::is_leader_isolated() const {
  return has_recent_correlated_silence() && last_activity_time_ &&
         clock_.get_active_time() - *last_activity_time_ >=
             options_.timeouts.worker_timeout + options_.timeouts.get_suspicion_timeout();
}

bool Membership::record_peer_silence(WorkerId worker_id, Duration silence) {
  if (!is_known(worker_id) || is_lost(worker_id)) return false;
  Duration& longest_silence = workers_.at(worker_id).peer_silence;
  longest_silence = std::max(longest_silence, silence);
  return true;
}

bool Membership::is_missed_by_peer(WorkerId worker_id, Duration timeout) const {
  return workers_.at(worker_id).peer_silence + kTickTolerance >= timeout;
}

void Membership::record_sign_of_life(WorkerId worker_id) {
  if (is_known(worker_id)) workers_.at(worker_id).sign_of_life_time = clock_.get_active_time();
}

Duration Membership::get_unexplained_silence(WorkerId worker_id) const {
  const Worker& worker = workers_.at(worker_id);
  // After a pause of this leader, the evidence is old, and the worker's newer messages may be unread.
  const bool is_explained = may_be_slow(worker) || clock_.has_paused_within(options_.timeouts.fence_timeout);
  return is_explained ? Duration{} : clock_.get_active_time() - worker.sign_of_life_time;
}

bool Membership::is_overdue(WorkerId worker_id) const {
  return !is_live(worker_id) || get_unexplained_silence(worker_id) >= kOverdueSilence;
}

void Membership::suspect_overdue_workers() {
  for (auto& [worker_id, worker] : workers_) {
    if (worker.state == State::kLive && is_overdue(worker_id)) set_state(worker_id, worker, State::kSuspect);
  }
}

bool Membership::may_be_slow(const Worker& worker) const {
  return clock_.get_active_time() < worker.congestion_end_time ||
         worker.last_activity_time < correlated_silence_time_;
}

bool Membership::has_timed_out(const Worker& worker) const {
  const Duration now = clock_.get_active_time();
  const Duration timeout =
      options_.timeouts.worker_timeout - (worker.is_cut_off ? kCutOffTimeoutReduction : Duration());
  return now - worker.last_activity_time >= (may_be_slow(worker) ? options_.timeouts.link_timeout : timeout);
}

std::optional<WorkerId> Membership::find_worker(ConnectionId connection_id) const {
  const auto entry = worker_ids_by_connection_.find(connection_id);
  if (entry == worker_ids_by_connection_.end()) return std::nullopt;
  return entry->second;
}

ConnectionId Membership::get_connection_id(WorkerId worker_id) const {
  return workers_.at(worker_id).connection.value_or(WorkerConnection{}).connection_id;
}

const proto::WorkerAddress& Membership::get_address(WorkerId worker_id) const {
  return workers_.at(worker_id).record.address();
}

std::vector<WorkerId> Membership::list_workers(State state) const {
  std::vector<WorkerId> worker_ids;
  for (const auto& [worker_id, worker] : workers_) {
    if (worker.state == state) worker_ids.push_back(worker_id);
  }
  return worker_ids;
}

void Membership::send_command(WorkerId worker_id, const proto::Command& command,
                              std::string_view shared_fields) {
  const auto entry = workers_.find(worker_id);
  if (entry == workers_.end() || !entry->second.connection) return;
  outbox_.send_command(*entry->second.connection, command, shared_fields);
}

void Membership::describe_workers(proto::ClusterInfo& info) const {
  double live_count = 0;
  double slot_count = 0;
  double free_slot_count = 0;
  for (const auto& [worker_id, worker] : workers_) {
    proto::WorkerInfo& worker_info = *info.add_workers();
    *worker_info.mutable_address() = worker.record.address();
    worker_info.set_pid(worker.record.pid());
    worker_info.set_data_directory(worker.record.data_directory());
    worker_info.set_slot_count(worker.record.slot_count());
    *worker_info.mutable_labels() = worker.record.labels();
    worker_info.set_state(get_state_name(worker_id, worker));
    worker_info.set_health(get_health_name(health_.get_condition(worker_id).state));
    worker_info.set_health_reason(health_.get_finding(worker_id).reason);
    if (const auto error = catalog_.get_disk_errors().find(worker_id);
        error != catalog_.get_disk_errors().end()) {
      worker_info.set_health(get_health_name(HealthState::kQuarantined));
      worker_info.set_health_reason(error->second.message());
    }
    if (worker.state == State::kLost) continue;
    worker_info.set_free_slot_count(scheduler_.get_free_slot_count(worker_id));
    worker_info.set_gpu_count(worker.record.gpu_count());
    worker_info.set_free_gpu_count(scheduler_.get_free_gpu_count(worker_id));
    worker_info.set_memory_bytes(worker.record.memory_bytes());
    worker_info.set_free_memory_bytes(scheduler_.get_free_memory_bytes(worker_id));
    const StorageSpace space = catalog_.get_worker_space(worker_id);
    worker_info.set_storage_used_bytes(space.used_bytes);
    worker_info.set_storage_free_bytes(space.free_bytes);
    live_count += worker.state == State::kLive ? 1 : 0;
    slot_count += worker_info.slot_count();
    free_slot_count += worker_info.free_slot_count();
  }
  for (const std::string& warning : catalog_.list_warnings()) info.add_warnings(warning);
  auto& metrics = *info.mutable_metrics();
  metrics["lockstep_workers"] = static_cast<double>(workers_.size());
  metrics["lockstep_live_workers"] = live_count;
  metrics["lockstep_worker_returns_total"] = static_cast<double>(return_count_);
  for (const HealthState state : {HealthState::kDegraded, HealthState::kQuarantined}) {
    const std::string name = get_health_name(state);
    metrics[fmt::format("lockstep_{}_workers", name)] =
        static_cast<double>(std::ranges::count(info.workers(), name, &proto::WorkerInfo::health));
  }
  metrics["lockstep_slots"] = slot_count;
  metrics["lockstep_free_slots"] = free_slot_count;
}

void Membership::set_state(WorkerId worker_id, Worker& worker, State state) {
  if (std::exchange(worker.state, state) == state) return;
  return_count_ += state == State::kLive ? 1 : 0;
  scheduler_.set_worker_live(worker_id, state == State::kLive);
  health_.set_worker_live(worker_id, state == State::kLive, clock_.get_active_time());
  publish_health(worker_id);
}

void Membership::update_resources(WorkerId worker_id, Worker& worker) {
  scheduler_.set_worker(worker_id, {.slot_count = worker.record.slot_count(),
                                    .labels = get_labels(worker.record),
                                    .gpu_count = worker.record.gpu_count(),
                                    .memory_bytes = worker.record.memory_bytes()});
  update_draining(worker_id, worker);
}

void Membership::update_draining(WorkerId worker_id, Worker& worker) {
  const bool is_draining = catalog_.get_drain_state(worker_id) != DrainState::kNone ||
                           catalog_.get_disk_errors().contains(worker_id);
  if (std::exchange(worker.is_draining, is_draining) != is_draining) {
    scheduler_.set_worker_draining(worker_id, is_draining);
  }
}

void Membership::close_connection(Worker& worker) {
  if (!worker.connection) return;
  worker_ids_by_connection_.erase(worker.connection->connection_id);
  outbox_.close_connection(worker.connection->connection_id);
  worker.connection.reset();
}

const char* Membership::get_state_name(WorkerId worker_id, const Worker& worker) const {
  if (worker.state == State::kLost) return "lost";
  if (worker.state == State::kSuspect) return "suspect";
  const DrainState drain_state = catalog_.get_drain_state(worker_id);
  if (drain_state == DrainState::kNone) return "live";
  return drain_state == DrainState::kDraining ? "draining" : "drained";
}

}  // namespace lockstep::coordinator
