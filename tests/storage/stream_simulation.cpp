#include "storage/stream_simulation.h"

#include "common/checksum.h"
#include "common/error_message.h"
#include "common/record_format.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWorkerCount = 4;
constexpr Duration kStepDuration = 100ms;
constexpr Duration kMaximumMessageDelay = 150ms;
constexpr char kStreamName[] = "scan";

std::string make_record(uint64_t sequence_number) {
  return std::to_string(sequence_number) + std::string(sequence_number * 37 % 90, 'x');
}

}  // namespace

StreamSimulation::StreamSimulation(uint64_t seed, std::map<std::string, size_t>& event_counts)
    : random_engine_(seed), event_counts_(event_counts) {
  fail_over_catalog();
  for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) start_worker(worker_id);
}

bool StreamSimulation::draw_chance(double probability) {
  return std::bernoulli_distribution(probability)(random_engine_);
}

Duration StreamSimulation::draw_duration(Duration maximum) {
  return Duration(random_engine_() % maximum.count());
}

void StreamSimulation::schedule_event(Duration delay, Event event) {
  events_.emplace(now_ + delay, std::move(event));
}

void StreamSimulation::send_message(const std::string& channel, TimePoint earliest_time, Event on_delivered) {
  TimePoint& delivery_time = last_delivery_times_[channel];
  delivery_time = std::max({delivery_time, earliest_time, now_ + draw_duration(kMaximumMessageDelay)});
  events_.emplace(delivery_time, std::move(on_delivered));
}

void StreamSimulation::run_steps(Duration duration, const Event& on_step) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
    const TimePoint step_time = now_ + kStepDuration;
    while (!events_.empty() && events_.begin()->first <= step_time) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
      apply_catalog_effects();
    }
    now_ = step_time;
    transaction_writer_.allow_retry();
    catalog_->advance_time(now_);
    on_step();
    poll_writer();
    apply_catalog_effects();
  }
}

void StreamSimulation::create_stream() {
  wire::CatalogRequest request;
  request.set_dataset_name(kStreamName);
  request.mutable_create_stream();
  send_request(request, [this](const wire::CatalogResponse&) { replace_writer(); });
}

void StreamSimulation::seal_stream() {
  wire::CatalogRequest request;
  request.set_dataset_name(kStreamName);
  request.set_seal_stream(true);
  send_request(request, [](const wire::CatalogResponse&) {});
}

Status StreamSimulation::check_rollback_of_all_disks() {
  create_stream();
  run_steps(3s + draw_duration(1s), [this] { append_batch(); });
  for (auto& [worker_id, worker] : workers_) worker.old_disk = worker.disk;
  run_steps(draw_duration(1s), [this] { append_batch(); });

  const uint64_t acknowledged_count = writer_.value().get_acknowledged_sequence_number();
  replace_writer();
  writer_.reset();
  has_lost_disk_ = true;
  for (auto& [worker_id, worker] : workers_) {
    crash_worker(worker_id);
    worker.disk = worker.old_disk;
    worker.disk.fails_syncs = false;
  }
  fail_over_catalog();
  seal_stream();
  run_steps(20s, [] {});

  const DatasetView& stream = *catalog_->find_dataset(kStreamName);
  const bool is_loss_reported = stream.error.code() == ErrorCode::kDataLoss;
  ++event_counts_[is_loss_reported ? "reported losses" : "complete manifests"];
  // A reader of a listed segment without a replica gets an error of its own.
  uint64_t listed_count = 0;
  for (const proto::Part& part : stream.manifest.parts())
    listed_count += part.section_record_counts(0) - part.duplicate_record_count();
  if (is_loss_reported || listed_count >= acknowledged_count) return {};
  return make_error(ErrorCode::kDataLoss, "the stream lists {} of {} acknowledged records without an error",
                    listed_count, acknowledged_count);
}

void StreamSimulation::run_workload() {
  create_stream();
  const Event write_under_faults = [this] {
    for (int index = 0; index < 3 && draw_chance(0.5); ++index) append_batch();
    if (draw_chance(0.08)) inject_fault();
  };
  run_steps(5s + draw_duration(15s), write_under_faults);
  while (!writer_) run_steps(1s, [] {});
  seal_stream();
  run_steps(2s, write_under_faults);
  run_steps(30s, [] {});
}

void StreamSimulation::inject_fault() {
  const uint32_t worker_id = 1 + random_engine_() % kWorkerCount;
  Worker& worker = workers_.at(worker_id);
  switch (random_engine_() % 6) {
    case 0:
      return fail_over_catalog();
    case 1:
      return crash_worker(worker_id);
    case 2:
      if (writer_) replace_writer();
      return;
    case 3:
      writer_resume_time_ = std::max(writer_resume_time_, now_ + draw_duration(8s));
      return;
    case 4:
      worker.pause_time = now_;
      worker.resume_time = std::max(worker.resume_time, now_ + draw_duration(4s));
      return;
    default:
      worker.old_disk = worker.disk;
  }
}

void StreamSimulation::fail_over_catalog() {
  ++leader_number_;
  catalog_ = elect_catalog(
      database_, transaction_writer_,
      {.seed = random_engine_(), .stream_replication_factor = 2, .repair_delay = 2s, .deletion_delay = 0s},
      now_);
  for (auto& [worker_id, worker] : workers_) {
    worker.is_connected = false;
    ++worker.connection_number;
    schedule_event(draw_duration(1s), [this, id = worker_id] { connect_worker(id); });
  }
  for (const auto& [request_id, request] : requests_) deliver_request(request_id);
}

void StreamSimulation::apply_catalog_effects() {
  const CatalogEffects effects = catalog_->take_effects();
  if (const auto transaction = transaction_writer_.take_transaction()) execute_transaction(*transaction);
  for (const CatalogEffects::Command& command : effects.commands) {
    const Worker& worker = workers_.at(command.worker_id.value);
    send_message(fmt::format("command {} {}", command.worker_id, worker.connection_number),
                 worker.resume_time, [this, &worker, command, connection_number = worker.connection_number] {
                   if (!worker.is_connected || connection_number != worker.connection_number) return;
                   execute_command(command.worker_id.value,
                                   parse_envelope<wire::WorkerStorageCommand>(command.command));
                 });
  }
  for (const CatalogEffects::Response& response : effects.responses) {
    send_message("response", writer_resume_time_, [this, response, leader_number = leader_number_] {
      if (leader_number != leader_number_) return;
      if (const auto request = requests_.extract(response.request_id)) {
        request.mapped().second(parse_envelope<wire::CatalogResponse>(response.response));
      }
    });
  }
}

void StreamSimulation::execute_transaction(const Transaction& transaction) {
  const auto deliver_result = [this, leader_number = leader_number_](const TransactionResult& result) {
    schedule_event(draw_duration(20ms), [this, leader_number, result] {
      if (leader_number == leader_number_) std::ignore = transaction_writer_.handle_result(result);
    });
  };
  if (!draw_chance(0.05)) {
    return schedule_event(draw_duration(20ms),
                          [=, this] { deliver_result(database_.execute_transaction(transaction)); });
  }
  ++event_counts_["unknown transaction outcomes"];
  deliver_result({.outcome = TransactionOutcome::kUnknown});
  schedule_event(draw_duration(300ms), [=, this] { database_.execute_transaction(transaction); });
}

void StreamSimulation::send_request(const wire::CatalogRequest& request,
                                    std::function<void(const wire::CatalogResponse&)> on_response) {
  requests_[++last_request_id_] = {request, std::move(on_response)};
  deliver_request(last_request_id_);
}

void StreamSimulation::deliver_request(uint64_t request_id) {
  send_message("request", now_,
               [this, request_id, request = requests_.at(request_id).first, leader_number = leader_number_] {
                 if (leader_number != leader_number_) return;
                 catalog_->handle_request({.request_id = request_id},
                                          make_envelope<proto::StorageRequest>(request));
               });
}

void StreamSimulation::start_worker(uint32_t worker_id) {
  Worker& worker = workers_[worker_id];
  worker.options.incarnation = random_engine_();
  worker.store.emplace(BlockStore::open(worker.disk, worker.options).value());
  connect_worker(worker_id);
}

void StreamSimulation::connect_worker(uint32_t worker_id) {
  Worker& worker = workers_.at(worker_id);
  if (!worker.store || std::exchange(worker.is_connected, true)) return;
  ++worker.connection_number;
  catalog_->connect_worker(make_worker_address(worker_id), {});
  for (const wire::WorkerStorageReport& page : worker.store->make_inventory()) send_report(worker_id, page);
}

void StreamSimulation::crash_worker(uint32_t worker_id) {
  Worker& worker = workers_.at(worker_id);
  if (!worker.store) return;
  worker.store.reset();
  worker.is_connected = false;
  ++worker.connection_number;
  if (draw_chance(0.3) && !std::exchange(has_lost_disk_, true)) {
    const bool is_wiped = draw_chance(0.5);
    ++event_counts_[is_wiped ? "wiped disks" : "old disks"];
    worker.disk = is_wiped ? MemoryDisk() : worker.old_disk;
    worker.options.disk_id += is_wiped;
  }
  worker.disk.fails_syncs = false;
  worker.disk.tear_unsynced_writes(random_engine_);
  schedule_event(draw_duration(2s), [this, &worker, worker_id] {
    if (!worker.is_connected) catalog_->disconnect_worker({worker_id});
  });
  schedule_event(draw_duration(5s), [this, worker_id] { start_worker(worker_id); });
}

void StreamSimulation::send_report(uint32_t worker_id, const wire::WorkerStorageReport& report) {
  const Worker& worker = workers_.at(worker_id);
  if (!worker.is_connected || report.ByteSizeLong() == 0) return;
  send_message(fmt::format("report {}", worker_id), now_,
               [this, &worker, worker_id, report, connection_number = worker.connection_number] {
                 if (connection_number != worker.connection_number) return;
                 catalog_->handle_report({worker_id}, make_envelope<proto::StorageReport>(report));
               });
}

void StreamSimulation::execute_command(uint32_t worker_id, const wire::WorkerStorageCommand& command) {
  BlockStore& store = *workers_.at(worker_id).store;
  for (const proto::BlockId& id : command.deletions()) store.delete_replica(to_block_key(id));
  for (const proto::BlockId& id : command.probes()) store.probe_replica(to_block_key(id));
  send_report(worker_id, store.take_report());
  for (const wire::CopyBlock& copy : command.copies()) {
    const Status status = copy_block(store, copy);
    wire::WorkerStorageReport report = store.take_report();
    wire::CopyResult& result = *report.add_copy_results();
    *result.mutable_id() = copy.block().id();
    *result.mutable_error() = to_proto(status);
    send_report(worker_id, report);
  }
  for (const wire::FenceSegment& fence : command.fences()) store.fence_segment(fence);
  send_report(worker_id, store.take_report());
}

Status StreamSimulation::copy_block(BlockStore& store, const wire::CopyBlock& copy) {
  const BlockKey key = to_block_key(copy.block().id());
  if (store.verify_complete_replica(copy.block()).ok()) return {};
  for (const proto::WorkerAddress& source : copy.sources()) {
    const std::optional<std::string> content = read_replica(source.worker_id(), copy.block());
    if (!content) continue;
    wire::Append request;
    request.set_crc32c(copy.block().crc32c());
    PendingAppend append{request, to_bytes(*content)};
    store.append_group({&append, 1});
    LOCKSTEP_RETURN_IF_ERROR(append.status);
    ++event_counts_["copies"];
    return store.install_copy(to_block_key(request.id()), key, copy.first_sequence_number());
  }
  return make_error(ErrorCode::kUnavailable, "no source has the block");
}

std::optional<std::string> StreamSimulation::read_replica(uint32_t worker_id, const proto::BlockRef& block) {
  Worker& worker = workers_.at(worker_id);
  const auto file = worker.disk.open_file(get_block_file_name(to_block_key(block.id())), OpenMode::kRead);
  std::string content(block.size_bytes(), '\0');
  const bool is_intact =
      worker.store && file.ok() &&
      (*file)->read_range(kBlockHeaderSizeBytes, std::as_writable_bytes(std::span(content))).ok() &&
      compute_crc32c(to_bytes(content)) == block.crc32c();
  return is_intact ? std::optional(content) : std::nullopt;
}

void StreamSimulation::replace_writer() {
  ++writer_number_;
  requests_.erase(writer_request_id_);
  // A successor may also repeat records that were acknowledged.
  next_sequence_number_ =
      acknowledged_sequence_number_ - std::min(acknowledged_sequence_number_, random_engine_() % 4);
  const StreamWriterOptions options{
      .writer_name = "writer", .first_sequence_number = next_sequence_number_, .segment_size_bytes = 300};
  const auto get_silence = [this](const proto::WorkerAddress& address) {
    const Worker& worker = workers_.at(address.worker_id());
    return now_ < worker.resume_time ? now_ - worker.pause_time : Duration();
  };
  writer_.emplace(kStreamName, options, random_engine_(), get_silence, now_);
}

void StreamSimulation::append_batch() {
  if (!writer_ || !writer_->has_opened()) return;
  std::string bytes;
  const uint64_t record_count = 1 + random_engine_() % 3;
  for (uint64_t index = 0; index < record_count; ++index) {
    append_record(bytes, to_bytes(make_record(next_sequence_number_++)));
  }
  writer_->add_batch({make_payload(std::move(bytes)), record_count});
}

void StreamSimulation::poll_writer() {
  if (!writer_) return;
  acknowledged_sequence_number_ =
      std::max(acknowledged_sequence_number_, writer_->get_acknowledged_sequence_number());
  if (now_ < writer_resume_time_) return;
  const WriterEffects effects = writer_->poll_effects(now_);
  for (const WriterEffects::Append& append : effects.appends) {
    const uint32_t worker_id = append.address.worker_id();
    send_message(fmt::format("append {} {}", writer_number_, worker_id), workers_.at(worker_id).resume_time,
                 [this, append, writer_number = writer_number_] { execute_append(append, writer_number); });
  }
  if (!effects.request) return;
  event_counts_["resumed writers"] += effects.request->open_writer().previous_stream_writer_id() != 0;
  send_request(*effects.request, [this](const wire::CatalogResponse& response) {
    const Status status = to_status(response.error());
    writer_->handle_response(status.ok() ? Result<wire::CatalogResponse>(response) : status);
    poll_writer();
  });
  writer_request_id_ = last_request_id_;
}

void StreamSimulation::execute_append(const WriterEffects::Append& append, uint64_t writer_number) {
  const uint32_t worker_id = append.address.worker_id();
  Worker& worker = workers_.at(worker_id);
  PendingAppend pending{
      append.request, append.payload.bytes, {ErrorCode::kUnavailable, "the worker is down"}};
  if (worker.store) {
    const bool crashes_before_sync = worker.disk.fails_syncs = draw_chance(0.004);
    worker.store->append_group({&pending, 1});
    send_report(worker_id, worker.store->take_report());
    event_counts_["crashes within an append"] += crashes_before_sync;
    if (crashes_before_sync) crash_worker(worker_id);
  }
  event_counts_["fenced appends"] += pending.status.code() == ErrorCode::kAborted;
  send_message(fmt::format("acknowledgement {}", worker_id), writer_resume_time_,
               [this, writer_number, tag = append.tag, status = pending.status] {
                 if (writer_number != writer_number_) return;
                 writer_->handle_append_result(tag, status);
                 poll_writer();
               });
}

Status StreamSimulation::check_stream() {
  const DatasetView* stream = catalog_->find_dataset(kStreamName);
  if (stream == nullptr || !stream->is_sealed)
    return make_error(ErrorCode::kInternal, "the stream is not sealed");
  LOCKSTEP_RETURN_IF_ERROR(stream->error);
  if (!writer_->get_status().message().ends_with("is sealed"))
    LOCKSTEP_RETURN_IF_ERROR(writer_->get_status());
  size_t file_count = 0;
  for (auto& [worker_id, worker] : workers_) {
    file_count += worker.disk.list_files()->size();
    worker.disk.drop_unsynced_writes();
  }
  if (std::cmp_not_equal(file_count, 2 * stream->manifest.parts_size())) {
    return make_error(ErrorCode::kInternal, "{} segments have {} files", stream->manifest.parts_size(),
                      file_count);
  }

  uint64_t sequence_number = 0;
  for (const proto::Part& part : stream->manifest.parts()) {
    event_counts_["segments with duplicates"] += part.duplicate_record_count() > 0;
    sequence_number -= part.duplicate_record_count();
    std::string expected;
    for (uint64_t index = 0; index < part.section_record_counts(0); ++index) {
      append_record(expected, to_bytes(make_record(sequence_number++)));
    }
    const auto replica_count = std::ranges::count_if(
        workers_, [&](const auto& entry) { return read_replica(entry.first, part.block()) == expected; });
    if (replica_count >= 2) continue;
    return make_error(ErrorCode::kDataLoss, "the segment that ends at record {} has {} correct replicas",
                      sequence_number, replica_count);
  }
  if (sequence_number >= acknowledged_sequence_number_) return {};
  return make_error(ErrorCode::kDataLoss, "the stream has {} records, but {} were acknowledged",
                    sequence_number, acknowledged_sequence_number_);
}

}  // namespace lockstep::storage
