#include "storage/catalog/storage_catalog.h"

#include <variant>

#include "common/error_message.h"
#include "storage/catalog/catalog_records.h"
#include "storage/catalog/dataset_listing.h"
#include "storage/catalog/dataset_service.h"
#include "storage/catalog/page_audit.h"
#include "storage/catalog/request_history.h"
#include "storage/catalog/space_monitor.h"
#include "storage/format/block_grant.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// A longer interval between two calls of advance_time is a pause of this process.
constexpr Duration kMaximumTimeStep = std::chrono::seconds(1);
/// A failover loses at most this much running time.
constexpr Duration kClockRecordInterval = std::chrono::minutes(1);
constexpr size_t kRestoredBlocksPerTick = 5000;
/// A TargetList has this many workers beyond the replication factor, to replace targets that fail.
constexpr size_t kSpareTargetCount = 3;
constexpr int kMaximumPendingRequestCount = 4096;
/// Written by release 0.1.0. Its value is not a record.
constexpr std::string_view kObsoleteSequenceKey = "storage/sequence";

class Catalog final : public StorageCatalog {
 public:
  Catalog(const CatalogOptions& options, TransactionWriter& writer, TimePoint now)
      : context_(options, writer), last_time_(now) {}

  Status restore_snapshot(const MetadataSnapshot& snapshot) {
    DatasetService::Restoration restoration;
    std::optional<wire::ClockRecord> clock;
    double newest_creation_time = 0;
    for (const MetadataEntry& entry : snapshot.entries) {
      if (!entry.key.starts_with(kStorageKeyPrefix) || entry.key == kObsoleteSequenceKey ||
          entry.key == kPageDigestKey)
        continue;
      LOCKSTEP_ASSIGN_OR_RETURN(wire::CatalogRecord record, parse_catalog_record(entry));
      if (record.has_draining_worker_id()) {
        context_.workers.set_draining({record.draining_worker_id()}, true);
      } else if (record.has_lease()) {
        collector_.restore_lease(record.lease());
      } else if (record.has_request_history()) {
        request_history_.restore_record(record.request_history());
      } else if (record.has_clock()) {
        clock = record.clock();
      } else if (record.has_page_directory()) {
        pages_.restore_directory(record.page_directory());
      } else if (record.has_page_totals()) {
        pages_.restore_totals(record.page_totals());
      } else if (record.has_page_in()) {
        datasets_.get_pager().get_omissions().restore_record(record.page_in());
      } else {
        newest_creation_time = std::max(newest_creation_time, record.dataset().creation_time());
        datasets_.restore_record(record, restoration);
      }
    }
    clock ? context_.clock.restore_record(*clock) : context_.clock.start_running_time(newest_creation_time);
    datasets_.finish_restoring(restoration);
    return {};
  }

  void advance_time(TimePoint now) override {
    const Duration elapsed = now - std::exchange(last_time_, now);
    context_.uptime += std::min(elapsed, kMaximumTimeStep);
    context_.clock.advance_time(to_seconds(elapsed));
    if (context_.uptime >= next_clock_record_time_) {
      next_clock_record_time_ = context_.uptime + kClockRecordInterval;
      context_.log.submit_mutation({.puts = {make_clock_put(context_.clock.get_record())}});
    }
    context_.has_started = true;
    run_backlog_step();
    if (context_.knows_replicas()) blocks_.mark_restored_blocks_changed(kRestoredBlocksPerTick);
    repair_.expire_copies();
    datasets_.advance_all_streams();
    examine_changed_blocks();
    audit_.advance_pass();
    collector_.collect_garbage();
  }

  void run_backlog_step() override {
    context_.inventory_queue.begin_step(std::bind_front(&Catalog::apply_report, this));
    blocks_.continue_releases();
  }

  bool has_backlog() const override { return !context_.inventory_queue.is_empty() || blocks_.has_backlog(); }

  CatalogEffects take_effects() override {
    examine_changed_blocks();
    repair_.start_due_copies();
    datasets_.answer_due_watches();
    CatalogEffects effects = std::exchange(context_.effects, {});
    for (const auto& [worker_id, body] : context_.workers.take_commands()) {
      effects.commands.push_back({.worker_id = worker_id});
      effects.commands.back().command.set_body(body.SerializeAsString());
    }
    for (const RetentionId retention_id : blocks_.take_changed_retentions()) {
      if (owner_retention_ids_.contains(retention_id)) effects.changed_retentions.push_back(retention_id);
    }
    std::vector<std::string>& names = effects.changed_datasets;
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    return effects;
  }

  void handle_request(const StorageCaller& caller, const proto::StorageRequest& envelope) override {
    wire::CatalogRequest request;
    if (!request.ParseFromString(envelope.body())) {
      return send_response(caller,
                           make_error(ErrorCode::kInvalidArgument, "the storage request is malformed"));
    }
    if (request.has_leases()) {
      const Status status = collector_.renew_session(caller, request.leases());
      return context_.log.call_when_durable(
          [this, caller, status] { send_response(caller, to_response(status)); });
    }
    if (request.has_lookup()) {
      wire::CatalogResponse response;
      *response.mutable_lookup_result() = answer_lookup(request.lookup(), std::nullopt);
      return send_response(caller, std::move(response));
    }
    Responder respond = [this, caller](Result<wire::CatalogResponse> response) {
      if (response.ok() && !caller.is_administrator) add_grants(*response);
      context_.log.submit_barrier(
          [this, caller, response = std::move(response)] { send_response(caller, response); });
    };
    datasets_.prepare_request(request, [this, caller, request, respond](const Status& status) {
      if (!status.ok()) return respond(status);
      request.has_identity() ? execute_request_once(caller, request, respond)
                             : execute_request(caller, request, respond);
    });
  }

  void handle_connection_closed(uint64_t connection_id) override {
    collector_.handle_connection_closed(connection_id);
  }

  void expect_worker(WorkerId worker_id) override { expected_worker_ids_.insert(worker_id); }

  void connect_worker(const proto::WorkerAddress& address, std::vector<std::string> labels) override {
    const WorkerId worker_id{address.worker_id()};
    repair_.cancel_copies(worker_id);
    context_.workers.connect_worker(address, std::move(labels));
    context_.inventory_queue.remove_worker(worker_id);
    blocks_.begin_inventory(worker_id);
    stopped_drained_worker_ids_.erase(worker_id);
  }

  void set_worker_health(WorkerId worker_id, HealthState health) override {
    context_.workers.set_health(worker_id, health);
  }

  void disconnect_worker(WorkerId worker_id) override {
    if (get_drain_state(worker_id) == DrainState::kDrained) stopped_drained_worker_ids_.insert(worker_id);
    repair_.cancel_copies(worker_id);
    repair_.delay_repairs(worker_id);
    audit_.handle_worker_lost(worker_id);
    context_.inventory_queue.remove_worker(worker_id);
    blocks_.remove_worker(worker_id);
    space_.remove_worker(worker_id);
    context_.workers.disconnect_worker(worker_id);
    expected_worker_ids_.erase(worker_id);
  }

  void handle_report(WorkerId worker_id, const proto::StorageReport& envelope) override {
    const WorkerEntry* worker = context_.workers.find_worker(worker_id);
    if (worker != nullptr &&
        !context_.inventory_queue.defer_report(worker_id, envelope.body(), !worker->has_inventory))
      apply_report(worker_id, envelope.body());
  }

  bool has_inventory(WorkerId worker_id) const override {
    const WorkerEntry* worker = context_.workers.find_worker(worker_id);
    return worker != nullptr && worker->has_inventory;
  }

  const std::map<WorkerId, Status>& get_disk_errors() const override {
    return context_.workers.get_disk_errors();
  }

  DrainState get_drain_state(WorkerId worker_id) const override {
    if (!context_.workers.is_draining(worker_id)) return DrainState::kNone;
    const bool is_drained =
        stopped_drained_worker_ids_.contains(worker_id) ||
        (has_inventory(worker_id) && !blocks_.has_replicas(worker_id) && !pages_.has_replicas(worker_id));
    return is_drained ? DrainState::kDrained : DrainState::kDraining;
  }

  void set_deletion_suspended(bool is_suspended) override { collector_.set_suspended(is_suspended); }
  void add_writer(uint64_t writer_id, const ReplicationPolicy& policy) override {
    collector_.add_writer(writer_id, policy);
  }
  void set_generation(uint64_t generation) override {
    context_.generation = generation;
    datasets_.get_compaction_recovery().await_indexes();
  }
  void remove_writer(uint64_t writer_id) override { collector_.remove_writer(writer_id); }

  RetentionId retain_manifest(const proto::Manifest& manifest, const ReplicationPolicy& policy) override {
    const RetentionId retention_id = blocks_.retain_manifest(manifest, policy);
    owner_retention_ids_[retention_id] = {};
    for (const proto::Part& part : manifest.parts()) {
      const BlockKey key = to_block_key(part.block().id());
      if (collector_.has_writer(key.writer_id)) blocks_.set_outside_pages(key, true);
    }
    return retention_id;
  }

  void release_manifest(RetentionId retention_id) override {
    LOCKSTEP_CHECK(owner_retention_ids_.contains(retention_id));
    owner_retention_ids_.erase(retention_id);
    blocks_.release_retention(retention_id);
  }

  void expedite_repair(RetentionId retention_id) override { blocks_.expedite_repair(retention_id); }
  bool is_readable(RetentionId retention_id) const override { return blocks_.is_readable(retention_id); }
  bool is_durable(RetentionId retention_id) const override { return blocks_.is_durable(retention_id); }

  bool is_being_copied(RetentionId retention_id) const override {
    return std::ranges::any_of(blocks_.get_retained_keys(retention_id),
                               std::bind_front(&ReplicaRepair::is_being_copied, &repair_));
  }

  std::string describe_unreadable_block(RetentionId retention_id) const override {
    return blocks_.describe_unreadable_block(retention_id);
  }

  void fill_locations(proto::Manifest& manifest) const override { blocks_.fill_locations(manifest); }
  void lease_manifest(const proto::Manifest& manifest) override { collector_.lease_manifest(manifest); }

  void page_in_datasets(std::vector<std::string> names,
                        std::function<void(const Status&)> on_resident) override {
    datasets_.use_datasets(std::move(names), std::move(on_resident));
  }

  const DatasetView* find_dataset(std::string_view name) const override {
    return datasets_.get_table().find_view(name);
  }

  std::optional<ManifestPage> read_saved_manifest(std::string_view name, uint64_t source_id,
                                                  std::optional<uint64_t> first_part_index) const override {
    const DatasetView* view = datasets_.get_table().find_partial_view(name);
    if (view == nullptr || view->source_id != source_id) return std::nullopt;
    return datasets_.read_manifest(name, first_part_index);
  }

  AttributedStreamPage list_attributed_streams(const Principal& principal, const std::string& name_prefix,
                                               const std::string& first_name,
                                               uint32_t newest_count) const override {
    wire::CatalogRequest request;
    request.set_dataset_name(name_prefix);
    request.mutable_listing_page()->set_first_name(first_name);
    request.mutable_listing_page()->set_newest_count(newest_count);
    const auto [response, missing_page] = list_datasets(datasets_.get_table(), pages_, principal, request);
    if (missing_page != nullptr) {
      if (pages_.is_corrupt(*missing_page)) return {.next_name = missing_page->last_name() + ' '};
      pages_.load_page(*missing_page, [](const Status&) {});
      return {.next_name = std::max<std::string>(first_name, " ")};  // No name is lower than a space.
    }
    AttributedStreamPage page{.next_name = response.next_name()};
    for (const wire::DatasetSummary& dataset : response.datasets()) {
      if (dataset.attributes().empty()) continue;
      page.streams.push_back({dataset.name(), dataset.creation_time(), dataset.record_count()});
      for (const auto& attribute : dataset.attributes())
        page.streams.back().attributes[attribute.key()] = attribute.value();
    }
    return page;
  }

  Status check_dataset_readable(const Principal& principal, std::string_view name) const override {
    const DatasetView* view = datasets_.get_table().find_partial_view(name);
    return view == nullptr ? Status() : check_read_permission(principal, name, view->access);
  }

  void set_dataset_pinned(const std::string& name, JobId job_id, bool is_pinned) override {
    datasets_.set_dataset_pinned(name, job_id, is_pinned);
  }

  Status check_new_dataset_name(std::string_view name) const override {
    return datasets_.get_table().check_new_name(name);
  }

  void save_dataset(uint64_t source_id, const std::string& name, const std::string& user,
                    const proto::Manifest& manifest, std::vector<std::string> required_labels,
                    bool permits_repartitioning) override {
    wire::DatasetRecord record;
    record.set_name(name);
    record.set_user(user);
    record.set_source_id(source_id);
    record.set_permits_repartitioning(permits_repartitioning);
    record.mutable_required_labels()->Add(required_labels.begin(), required_labels.end());
    // The job's submission has found the name unused, and its pin has kept it from the pages since.
    datasets_.save_dataset(std::move(record), manifest);
  }

  Status append_saved_parts(uint64_t source_id, const std::string& user, const proto::Manifest& manifest,
                            std::vector<std::string> required_labels) override {
    wire::DatasetRecord record;
    record.set_user(user);
    record.set_source_id(source_id);
    record.mutable_required_labels()->Add(required_labels.begin(), required_labels.end());
    return datasets_.append_saved_parts(record, manifest);
  }

  void abandon_save(uint64_t source_id) override { datasets_.abandon_save(source_id); }

  double get_running_seconds() const override { return context_.clock.get_running_seconds(); }

  double compute_age_seconds(double unix_time, std::optional<double> running_seconds) const override {
    return context_.clock.compute_age_seconds(unix_time, running_seconds);
  }

  const std::map<std::string, uint64_t>& get_stored_bytes() const override {
    return datasets_.get_table().get_stored_bytes();
  }

  StorageSpace get_worker_space(WorkerId worker_id) const override { return space_.get_space(worker_id); }
  std::vector<std::string> list_warnings() const override {
    std::vector<std::string> warnings = space_.list_warnings(context_.uptime);
    for (const auto& [worker_id, error] : get_disk_errors()) warnings.push_back(error.message());
    pages_.add_warnings(warnings);
    return warnings;
  }

  std::map<std::string, double> get_metrics() const override {
    std::map<std::string, double> metrics;
    blocks_.add_metrics(metrics);
    repair_.add_metrics(metrics);
    pages_.add_metrics(metrics);
    audit_.add_metrics(metrics);
    metrics["lockstep_storage_resident_datasets"] =
        static_cast<double>(datasets_.get_table().get_entries().size());
    metrics["lockstep_storage_deletion_suspended"] = collector_.is_suspended() ? 1 : 0;
    metrics["lockstep_storage_failed_disks"] = static_cast<double>(get_disk_errors().size());
    space_.add_metrics(metrics, context_.uptime);
    return metrics;
  }

 private:
  void execute_request(const StorageCaller& caller, const wire::CatalogRequest& request, Responder respond) {
    if (request.has_set_draining()) return respond(to_response(set_draining(caller, request.set_draining())));
    datasets_.handle_request(caller, request, std::move(respond));
  }

  void execute_request_once(const StorageCaller& caller, const wire::CatalogRequest& request,
                            Responder respond) {
    if (request.identity().pending_numbers_size() > kMaximumPendingRequestCount) {
      return respond(make_error(ErrorCode::kResourceExhausted,
                                "the session has more than {} unanswered changes",
                                kMaximumPendingRequestCount));
    }
    if (request_history_.is_repetition(caller.session_id, request.identity())) {
      // A seal that has begun is only awaited.
      if (request.has_seal_stream() && datasets_.is_sealing(request.dataset_name()))
        return execute_request(caller, request, std::move(respond));
      return respond(wire::CatalogResponse());
    }
    const size_t mutation_index = context_.log.get_next_mutation_index();
    const auto is_refused = std::make_shared<bool>(false);
    execute_request(caller, request,
                    [is_refused, respond = std::move(respond)](Result<wire::CatalogResponse> response) {
                      // kUnavailable means that the request has begun and cannot finish yet.
                      *is_refused = !response.ok() && response.status().code() != ErrorCode::kUnavailable;
                      respond(std::move(response));
                    });
    if (!*is_refused) {
      context_.log.extend_mutation(mutation_index,
                                   request_history_.record_execution(caller.session_id, request.identity()));
    }
  }

  void apply_report(WorkerId worker_id, const std::string& body) {
    wire::WorkerStorageReport report;
    if (!report.ParseFromString(body)) return;
    if (report.has_inventory()) blocks_.apply_inventory_page(worker_id, report.inventory());
    if (report.inventory().has_omission_position())
      datasets_.get_pager().get_omissions().continue_inventory(worker_id,
                                                               report.inventory().omission_position());
    if (report.has_inventory() && !report.inventory().has_more()) {
      repair_.resume_repairs(worker_id);
      audit_.examine_worker(worker_id);
    }
    for (const auto& replica : report.replicas()) blocks_.apply_replica(worker_id, replica, false);
    for (const auto& replica : report.probed_replicas()) blocks_.apply_replica(worker_id, replica, true);
    for (const auto& result : report.copy_results()) repair_.handle_copy_result(worker_id, result);
    for (const auto& answer : report.fenced_segments()) datasets_.handle_fenced_segment(worker_id, answer);
    for (const auto& result : report.merge_results()) datasets_.handle_merge_result(result);
    for (const auto& answer : report.index_contents())
      datasets_.get_compaction_recovery().handle_index_content(answer);
    audit_.handle_report(worker_id, report);
    for (const auto& lookup : report.lookups()) {
      *context_.workers.get_command(worker_id).add_lookup_results() = answer_lookup(lookup, worker_id);
    }
    if (report.has_disk_status() &&
        context_.workers.set_disk_status(worker_id, to_status(report.disk_status()))) {
      repair_.cancel_copies(worker_id);
      blocks_.revoke_durability(worker_id);
      audit_.examine_worker(worker_id);
    }
    if (report.has_disk_usage()) {
      space_.set_usage(worker_id, report.disk_usage(), context_.uptime);
      context_.workers.set_full(worker_id, is_nearly_full(report.disk_usage()));
    }
    datasets_.advance_recovering_streams();
  }

  void examine_changed_blocks() {
    for (const BlockKey key : blocks_.take_changed_blocks()) {
      collector_.examine_block(key);  // It can end the requirement that the repair reads.
      repair_.examine_block(key);
      datasets_.get_compaction_recovery().examine_block(key);
    }
  }

  void add_grants(wire::CatalogResponse& response) const {
    if (response.has_manifest()) add_read_grants(context_.options.data_key, *response.mutable_manifest());
    if (!response.has_assignment()) return;
    for (wire::OpenSegment& segment : *response.mutable_assignment()->mutable_segments())
      add_grant(context_.options.data_key, BlockOperation::kAppend, *segment.mutable_id());
  }

  void send_response(const StorageCaller& caller, const Result<wire::CatalogResponse>& result) {
    wire::CatalogResponse failure;
    if (!result.ok()) *failure.mutable_error() = to_proto(result.status());
    CatalogEffects::Response response{.connection_id = caller.connection_id, .request_id = caller.request_id};
    response.response.set_body((failure.has_error() ? failure : *result).SerializeAsString());
    context_.effects.responses.push_back(std::move(response));
  }

  wire::LookupResult answer_lookup(const wire::Lookup& lookup, std::optional<WorkerId> requester_id) {
    wire::LookupResult result;
    result.set_lookup_id(lookup.lookup_id());
    if (lookup.has_locations()) {
      blocks_.fill_locations(*result.mutable_locations() = lookup.locations());
      for (const proto::Part& part : result.locations().parts()) {
        *result.add_conditions() = blocks_.describe_condition(part.block());
      }
      return result;
    }
    wire::TargetList& targets = *result.mutable_targets();
    targets.set_replication_factor(context_.options.replication_factor);
    const TargetCriteria criteria{.replication_factor = context_.options.replication_factor,
                                  .target_count = context_.options.replication_factor + kSpareTargetCount,
                                  .required_labels = to_vector(lookup.targets().required_labels()),
                                  .avoided_worker_ids = to_vector(lookup.targets().avoided_worker_ids()),
                                  .first_worker_id = requester_id};
    for (const WorkerEntry* worker : context_.workers.select_targets(criteria)) {
      *targets.add_workers() = worker->address;
    }
    return result;
  }

  Status set_draining(const StorageCaller& caller, const wire::SetDraining& request) {
    const WorkerId worker_id{request.worker_id()};
    if (!caller.is_administrator) {
      return make_error(ErrorCode::kPermissionDenied, "only an administrator can drain a worker");
    }
    if (context_.workers.find_worker(worker_id) == nullptr && !context_.workers.is_draining(worker_id) &&
        !expected_worker_ids_.contains(worker_id)) {
      return make_error(ErrorCode::kNotFound, "worker {} is not connected", worker_id);
    }
    context_.workers.set_draining(worker_id, request.is_draining());
    const PutOperation put = make_draining_put(worker_id.value);
    context_.log.submit_mutation(request.is_draining() ? Mutation{.puts = {put}}
                                                       : Mutation{.deletes = {{.key = put.key}}});
    examine_changed_blocks();
    for (const BlockKey key : blocks_.list_worker_blocks(worker_id)) repair_.examine_block(key);
    audit_.examine_worker(worker_id);
    return {};
  }

  CatalogContext context_;
  TimePoint last_time_;
  Duration next_clock_record_time_ = kClockRecordInterval;
  BlockTable blocks_{context_};
  ReplicaRepair repair_{context_, blocks_};
  GarbageCollector collector_{context_, blocks_};
  mutable PageStore pages_{context_};  ///< A listing uses its cache.
  DatasetService datasets_{context_, blocks_, collector_, pages_};
  PageAudit audit_{context_, blocks_, collector_, repair_, pages_, datasets_.get_pager()};
  SpaceMonitor space_;
  RequestHistory request_history_;
  ShardedMap<RetentionId, std::monostate>
      owner_retention_ids_;  ///< The others belong to datasets and recoveries.
  std::set<WorkerId> stopped_drained_worker_ids_;
  std::set<WorkerId> expected_worker_ids_;
};

}  // namespace
}  // namespace lockstep::storage

namespace lockstep {

Result<std::unique_ptr<StorageCatalog>> StorageCatalog::load(const CatalogOptions& options,
                                                             const MetadataSnapshot& snapshot,
                                                             TransactionWriter& writer, TimePoint now) {
  auto catalog = std::make_unique<storage::Catalog>(options, writer, now);
  LOCKSTEP_RETURN_IF_ERROR(catalog->restore_snapshot(snapshot));
  return catalog;
}

}  // namespace lockstep
