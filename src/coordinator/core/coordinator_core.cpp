#include "coordinator/core/coordinator_core.h"

#include "coordinator/core/jobs/client_service.h"
#include "coordinator/core/membership/worker_service.h"

namespace lockstep {
namespace coordinator {
namespace {

constexpr Duration kStoreCheckInterval = std::chrono::seconds(2);

class LeaderCore final : public CoordinatorCore {
 public:
  LeaderCore(const CoordinatorOptions& options, std::unique_ptr<RecordWriter> writer,
             std::unique_ptr<StorageCatalog> catalog, TimePoint now)
      : context_(options, std::move(writer), std::move(catalog), now) {}

  Status load_records(const RecordSnapshot& snapshot) {
    LOCKSTEP_RETURN_IF_ERROR(context_.rollback_detector.start_term(snapshot));
    context_.writer.delete_orphan_chunks(snapshot);
    LOCKSTEP_RETURN_IF_ERROR(context_.membership.load_records(snapshot));
    LOCKSTEP_RETURN_IF_ERROR(context_.health_service.load_records(snapshot));
    LOCKSTEP_RETURN_IF_ERROR(clients_.load_token_key(snapshot));
    LOCKSTEP_RETURN_IF_ERROR(context_.scheduling_store.load_records(snapshot));
    workers_.start_recovery();
    schedule_store_check();
    return jobs_.load_records(snapshot);
  }

  void handle_worker_message(ConnectionId connection_id, const proto::WorkerMessage& message,
                             TimePoint now) override {
    context_.clock.set_time(now);
    workers_.handle_message(connection_id, message);
  }

  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram, TimePoint now) override {
    context_.clock.set_time(now);
    if (datagram.has_beacon()) context_.membership.record_sign_of_life({datagram.beacon().worker_id()});
    if (!datagram.has_leader_probe()) return std::nullopt;
    proto::Datagram answer;
    answer.mutable_leader_answer()->set_epoch(context_.options.epoch);
    answer.mutable_leader_answer()->set_needs_registration(
        !context_.membership.record_probe(datagram.leader_probe()));
    *answer.mutable_leader_answer()->mutable_probe() = datagram.leader_probe();
    return answer;
  }

  void handle_client_request(ConnectionId connection_id, const PeerIdentity& identity,
                             const proto::ClientRequest& request, TimePoint now) override {
    context_.clock.set_time(now);
    clients_.handle_request(connection_id, identity, request);
  }

  void handle_connection_closed(ConnectionId connection_id, TimePoint now) override {
    context_.clock.set_time(now);
    workers_.handle_connection_closed(connection_id);
    clients_.handle_connection_closed(connection_id);
    context_.catalog->handle_connection_closed(connection_id.value);
  }

  void handle_transaction_result(const TransactionResult& result, TimePoint now) override {
    context_.clock.set_time(now);
    if (leadership_error_.ok()) leadership_error_ = context_.writer.handle_result(result);
  }

  void advance_time(TimePoint now) override {
    context_.clock.set_time(now);
    context_.clock.record_tick();
    context_.writer.allow_retry();
    context_.paced_launch_size_bytes = 0;
    context_.catalog->advance_time(now);
    workers_.check_workers();
    if (!context_.is_recovering) fail_tasks_on_failed_disks();
    if (context_.membership.is_leader_isolated())
      leadership_error_ = {ErrorCode::kUnavailable, "no worker answers"};
    jobs_.remove_expired_jobs();
  }

  CoordinatorEffects take_effects() override {
    context_.clock.run_due_calls();
    // The blocks that the backlog releases wait for a transaction, which must not complete too many at once.
    if (context_.writer.get_callback_count() < kStepItemCount) context_.backlog.run_step();
    context_.catalog->run_backlog_step();
    apply_catalog_effects();
    bool has_backlog = workers_.check_recovery();
    update_plans();
    // Decisions are applied only to plans that are up to date.
    if (!context_.is_recovering) {
      const SchedulingDecisions decisions = context_.scheduler.make_decisions(context_.clock.get_time());
      context_.scheduling_store.write_records(decisions);
      jobs_.apply_decisions(decisions);
      has_backlog |= decisions.is_truncated;
    }
    update_plans();
    context_.scheduling_store.write_eviction_counts();
    clients_.answer_waiting_requests();
    context_.rollback_detector.distribute_position(context_.membership);
    CoordinatorEffects effects = context_.outbox.take_effects();
    effects.transaction = context_.writer.take_transaction();
    effects.has_backlog =
        has_backlog || context_.catalog->has_backlog() ||
        (!context_.backlog.is_empty() && context_.writer.get_callback_count() < kStepItemCount);
    effects.stop_reason =
        leadership_error_.ok() ? context_.rollback_detector.get_rollback_error() : leadership_error_;
    return effects;
  }

  void set_driver_info(proto::ClusterInfo info) override { jobs_.set_driver_info(std::move(info)); }
  const ClusterView& get_view() const override { return jobs_; }
  const std::string& get_token_key() const override { return clients_.get_token_key(); }

 private:
  /// A store that has lost writes rejects the next transaction, which an idle leader would never send.
  void schedule_store_check() {
    store_check_.start(kStoreCheckInterval,
                       [this] { context_.writer.submit_barrier([this] { schedule_store_check(); }); });
  }

  /// A running gang may need no local disk. Its worker fails the reads and writes that wait for a hung one.
  void fail_tasks_on_failed_disks() {
    for (const auto& [worker_id, error] : context_.catalog->get_disk_errors()) {
      for (const AttemptId attempt_id : context_.attempts.list_attempts(worker_id)) {
        if (auto* stage = dynamic_cast<TaskStage*>(context_.attempts.find_stage(attempt_id)))
          stage->abort_attempt(attempt_id, error);
      }
    }
  }

  void update_plans() {
    do {
      context_.clock.run_due_calls();
      jobs_.update_plans();
      apply_catalog_effects();
    } while (!context_.jobs_to_plan.empty());
  }

  void apply_catalog_effects() {
    CatalogEffects effects = context_.catalog->take_effects();
    send_catalog_messages(effects);
    for (const RetentionId retention_id : effects.changed_retentions) {
      if (auto* manifest = context_.retained_manifests.find_value(retention_id))
        (*manifest)->update_readability();
    }
    for (const std::string& name : effects.changed_datasets) jobs_.handle_dataset_changed(name);
    for (const CatalogEffects::SaveResult& result : effects.save_results) {
      const StageKey stage = to_stage_key(result.source_id);
      if (JobController* job = jobs_.find_controller(stage.job_id))
        job->handle_save_result(stage.stage_index, result.status);
    }
  }

  void send_catalog_messages(CatalogEffects& effects) {
    for (CatalogEffects::Command& storage_command : effects.commands) {
      proto::Command command;
      *command.mutable_storage() = std::move(storage_command.command);
      context_.membership.send_command(storage_command.worker_id, command);
    }
    for (CatalogEffects::Response& storage_response : effects.responses) {
      proto::ClientResponse response;
      response.set_request_id(storage_response.request_id);
      *response.mutable_storage() = std::move(storage_response.response);
      context_.outbox.send_response({storage_response.connection_id}, response);
    }
  }

  CoreContext context_;
  JobTable jobs_{context_};
  WorkerService workers_{context_, jobs_};
  ClientService clients_{context_, jobs_};
  ScheduledCall store_check_{context_.clock};
  Status leadership_error_;
};

}  // namespace
}  // namespace coordinator

Result<std::unique_ptr<CoordinatorCore>> CoordinatorCore::load(const CoordinatorOptions& options,
                                                               const MetadataSnapshot& snapshot,
                                                               TimePoint now) {
  LOCKSTEP_RETURN_IF_ERROR(verify_snapshot(snapshot));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, coordinator::RecordSnapshot::decode(snapshot));
  const CatalogOptions catalog_options{.seed = options.seed,
                                       .unix_time_seconds = options.unix_time_seconds,
                                       .replication_factor = options.replication_factor,
                                       .stream_replication_factor = options.stream_replication_factor,
                                       .compaction_bytes_per_second = options.compaction_bytes_per_second,
                                       .resident_dataset_count = options.resident_dataset_count,
                                       .resident_dataset_duration = options.resident_dataset_duration,
                                       .data_key = options.data_key};
  auto writer = std::make_unique<coordinator::RecordWriter>(options.epoch, records, MetadataDigest(snapshot));
  LOCKSTEP_ASSIGN_OR_RETURN(auto catalog, StorageCatalog::load(catalog_options, snapshot, *writer, now));
  auto core = std::make_unique<coordinator::LeaderCore>(options, std::move(writer), std::move(catalog), now);
  LOCKSTEP_RETURN_IF_ERROR(core->load_records(records));
  return core;
}

}  // namespace lockstep
