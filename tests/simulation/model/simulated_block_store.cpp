#include "simulation/model/simulated_block_store.h"

#include "common/error_message.h"

namespace lockstep::simulation {

namespace wire = storage::wire;
using storage::BlockKey;
using storage::to_block_key;

void Disk::drop_unsynced_writes() {
  std::erase_if(replicas, [](const auto& entry) { return entry.second.synced_size_bytes == 0; });
  for (auto& [key, replica] : replicas) replica.size_bytes = replica.synced_size_bytes;
}

SimulatedBlockStore::SimulatedBlockStore(World& world, WorkerId worker_id, Disk& disk,
                                         const Lifetime& process, ReportSender send_report)
    : world_(world),
      worker_id_(worker_id),
      disk_(disk),
      lifetime_(process.create_sibling()),
      send_report_(std::move(send_report)),
      incarnation_(world.kernel.draw_identifier()) {
  for (auto& [key, replica] : disk_.replicas) replica.is_verified = false;
  world_.running_stores[worker_id_] = this;
}

void SimulatedBlockStore::start_disk_fault(DiskFault fault, Duration duration) {
  if (fault_ != DiskFault::kNone || !disk_status_.ok()) return;
  Kernel& kernel = world_.kernel;
  fault_ = fault;
  fault_end_time_ = kernel.get_time() + duration;
  world_.disk_fault_end_time = std::max(world_.disk_fault_end_time, fault_end_time_);
  kernel.schedule_action(lifetime_, duration, [this] {
    fault_ = DiskFault::kNone;
    if (!std::exchange(disk_status_, {}).ok()) report_disk_status();
  });
  const Duration detection_delay = (fault == DiskFault::kHang ? 20s : 5s) + kernel.draw_duration(100ms, 5s);
  if (fault == DiskFault::kFull || detection_delay >= duration) return;
  kernel.schedule_action(lifetime_, detection_delay, [this] {
    world_.kernel.count_branch("disk reported as failed");
    disk_status_ = {ErrorCode::kUnavailable, "the probe failed"};
    run_on_disk(lifetime_, [this] { reset_verification(); });
    report_disk_status();
  });
}

void SimulatedBlockStore::run_on_disk(const Lifetime& owner, Action action) {
  if (fault_ != DiskFault::kHang) return action();
  const Duration delay = std::max(fault_end_time_ - world_.kernel.get_time(), Duration{});
  world_.kernel.schedule_action(owner, delay, std::move(action));
}

Status SimulatedBlockStore::get_write_status() const {
  if (fault_ == DiskFault::kNone) return {};
  if (fault_ == DiskFault::kFull) return {ErrorCode::kResourceExhausted, "the disk is full"};
  return {ErrorCode::kUnavailable, "input/output error"};
}

void SimulatedBlockStore::report_disk_status() {
  wire::WorkerStorageReport report;
  *report.mutable_disk_status() = to_proto(disk_status_);
  send_report_(report);
}

void SimulatedBlockStore::reset_verification() {
  for (auto& [key, replica] : disk_.replicas) replica.is_verified = false;
}

void SimulatedBlockStore::send_inventory() {
  if (!disk_status_.ok()) report_disk_status();
  run_on_disk(lifetime_, [this] {
    std::vector<wire::Replica> replicas;
    for (const auto& [key, replica] : disk_.replicas) {
      if (!omitted_replicas_.contains(key)) replicas.push_back(describe_replica(key));
    }
    std::ranges::for_each(omitted_replicas_.make_inventory(replicas, get_identity()), send_report_);
  });
}

wire::Inventory SimulatedBlockStore::get_identity() const {
  wire::Inventory identity;
  identity.set_incarnation(incarnation_);
  identity.set_disk_id(disk_.disk_id);
  return identity;
}

void SimulatedBlockStore::execute_omission_command(const wire::OmissionCommand& command) {
  Kernel& kernel = world_.kernel;
  if (!command.omitted_datasets().empty()) kernel.count_branch("replicas omitted");
  if (command.continues_inventory()) kernel.count_branch("inventory omitted replicas");
  if (!command.revealed_ids().empty())
    kernel.count_branch(command.continues_inventory() ? "page-in replayed" : "page-in revealed replicas");
  for (const wire::WorkerStorageReport& report : omitted_replicas_.execute_command(
           command, get_identity(), std::bind_front(&SimulatedBlockStore::describe_replica, this))) {
    if (!report.incomplete_dataset_names().empty()) kernel.count_branch("paged-out replica missing");
    send_report_(report);
  }
  while (const std::optional<BlockKey> key = omitted_replicas_.take_unverified_key()) {
    kernel.count_branch("omitted replica verified");
    kernel.schedule_action(lifetime_, kernel.draw_duration(1ms, 500ms), [this, key] {
      run_on_disk(lifetime_, [this, key] { verify_omitted_replica(*key); });
    });
  }
  if (kernel.draw_boolean(0.5))
    disk_.omission_file = omitted_replicas_.take_file_content().value_or(disk_.omission_file);
}

void SimulatedBlockStore::verify_omitted_replica(BlockKey key) {
  detect_corruption(key);
  if (find_replica(key) == nullptr) return;
  disk_.replicas.at(key).is_verified = true;
  wire::WorkerStorageReport report;
  omitted_replicas_.set_durable(key, true, report);
  send_report_(report);
}

void SimulatedBlockStore::handle_command(const wire::WorkerStorageCommand& command) {
  run_on_disk(lifetime_, [this, command] { execute_command(command); });
}

void SimulatedBlockStore::execute_command(const wire::WorkerStorageCommand& command) {
  Kernel& kernel = world_.kernel;
  if (command.resets_verification()) reset_verification();
  for (const proto::BlockId& id : command.deletions()) delete_replica(to_block_key(id));
  for (const wire::OmissionCommand& omission : command.omissions()) execute_omission_command(omission);
  wire::WorkerStorageReport report;
  for (const proto::BlockId& id : command.probes())
    *report.add_probed_replicas() = describe_replica(to_block_key(id));
  if (!command.probes().empty()) send_report_(report);
  for (const wire::CopyBlock& copy : command.copies()) {
    kernel.schedule_action(lifetime_, kernel.draw_duration(1ms, 500ms),
                           [this, copy] { run_on_disk(lifetime_, [this, copy] { copy_block(copy); }); });
  }
  for (const wire::FenceSegment& fence : command.fences()) {
    kernel.schedule_action(lifetime_, kernel.draw_duration(1ms, 100ms), [this, fence] {
      run_on_disk(lifetime_, [this, fence] { fence_segment(fence); });
    });
  }
}

bool SimulatedBlockStore::is_reachable_from(MachineId machine) const {
  return !lifetime_.is_paused() && world_.network.can_exchange(machine, get_worker_machine(worker_id_));
}

const Replica* SimulatedBlockStore::find_replica(BlockKey key) const {
  const auto entry = disk_.replicas.find(key);
  const bool is_readable = fault_ == DiskFault::kNone || fault_ == DiskFault::kFull;
  return entry == disk_.replicas.end() || entry->second.is_corrupt || !is_readable ? nullptr : &entry->second;
}

void SimulatedBlockStore::detect_corruption(BlockKey key) {
  const auto entry = disk_.replicas.find(key);
  if (entry == disk_.replicas.end() || !entry->second.is_corrupt || entry->second.size_bytes == 0) return;
  world_.kernel.count_branch("corrupt replica detected");
  entry->second.size_bytes = entry->second.synced_size_bytes = 0;
  report_replica(key);
}

void SimulatedBlockStore::scrub_replicas() {
  run_on_disk(lifetime_, [this] {
    for (const auto& [key, replica] : disk_.replicas) detect_corruption(key);
  });
}

void SimulatedBlockStore::write_replica(BlockKey key, const Replica& replica) {
  world_.kernel.print_trace("worker {} writes block {:016x}-{:016x}, synced: {}", worker_id_, key.writer_id,
                            key.unique_id, replica.is_synced());
  disk_.replicas[key] = replica;
  report_replica(key);
}

void SimulatedBlockStore::delete_replica(BlockKey key) {
  world_.kernel.print_trace("worker {} deletes block {:016x}-{:016x}", worker_id_, key.writer_id,
                            key.unique_id);
  disk_.replicas.erase(key);
  report_replica(key);
}

bool SimulatedBlockStore::accepts_writer(const wire::SegmentReplica& target,
                                         uint64_t stream_writer_id) const {
  return target.incarnation() == incarnation_ && !is_writer_fenced(stream_writer_id) &&
         get_write_status().ok();
}

bool SimulatedBlockStore::append_record(const wire::SegmentReplica& target, BlockKey key,
                                        uint64_t stream_writer_id, uint64_t sequence_number) {
  if (!accepts_writer(target, stream_writer_id)) return false;
  const auto [entry, is_new] =
      disk_.replicas.try_emplace(key, Replica{.first_sequence_number = sequence_number});
  if (!is_new && entry->second.size_bytes == 0) return false;  // Its corruption was detected.
  ++entry->second.size_bytes;
  report_replica(key);
  return true;
}

bool SimulatedBlockStore::sync_segment(const wire::SegmentReplica& target, BlockKey key,
                                       uint64_t stream_writer_id) {
  const auto entry = disk_.replicas.find(key);
  if (entry == disk_.replicas.end() || entry->second.size_bytes == 0 ||
      !accepts_writer(target, stream_writer_id))
    return false;
  entry->second.synced_size_bytes = entry->second.size_bytes;
  report_replica(key);
  return true;
}

wire::Replica SimulatedBlockStore::describe_replica(BlockKey key) const {
  wire::Replica description;
  *description.mutable_id() = storage::to_block_id(key);
  if (const auto entry = disk_.replicas.find(key); entry != disk_.replicas.end()) {
    const Replica& replica = entry->second;
    const bool is_durable = replica.is_synced() && replica.is_verified && replica.size_bytes > 0;
    description.set_size_bytes(replica.size_bytes);
    description.set_state(is_durable ? wire::REPLICA_STATE_DURABLE : wire::REPLICA_STATE_UNSYNCED);
  }
  return description;
}

void SimulatedBlockStore::report_replica(BlockKey key) {
  wire::WorkerStorageReport report;
  *report.add_replicas() = describe_replica(key);
  send_report_(report);
}

void SimulatedBlockStore::copy_block(const wire::CopyBlock& command) {
  const BlockKey key = to_block_key(command.block().id());
  std::vector<SimulatedBlockStore*> sources{this};
  for (const proto::WorkerAddress& address : command.sources()) {
    sources.push_back(find_reachable_store(world_, get_worker_machine(worker_id_), {address.worker_id()}));
  }
  const auto source = std::find_if(sources.begin(), sources.end(), [&](SimulatedBlockStore* store) {
    if (store == nullptr) return false;
    store->detect_corruption(key);
    const Replica* replica = store->find_replica(key);
    return replica != nullptr && replica->size_bytes >= command.block().size_bytes();
  });

  wire::WorkerStorageReport report;
  wire::CopyResult& result = *report.add_copy_results();
  *result.mutable_id() = command.block().id();
  if (source == sources.end()) {
    world_.kernel.count_branch("block copy found no source");
    *result.mutable_error() = to_proto({ErrorCode::kUnavailable, "no source has the block"});
  } else if (*source != this && !get_write_status().ok()) {
    *result.mutable_error() = to_proto(get_write_status());
  } else {
    world_.kernel.count_branch("block copied or verified");
    const Replica& replica = *(*source)->find_replica(key);
    const uint64_t size_bytes = *source == this ? replica.size_bytes : command.block().size_bytes();
    write_replica(key, {size_bytes, size_bytes, replica.first_sequence_number});
  }
  send_report_(report);
}

void SimulatedBlockStore::fence_segment(const wire::FenceSegment& command) {
  world_.kernel.print_trace("worker {} fences segment {:016x}", worker_id_, command.id().unique_id());
  fenced_stream_writers_.insert(command.stream_writer_id());
  const BlockKey key = to_block_key(command.id());
  const auto entry = disk_.replicas.find(key);
  if (entry != disk_.replicas.end() && fault_ == DiskFault::kError) return;
  detect_corruption(key);
  wire::WorkerStorageReport report;
  wire::FencedSegment& answer = *report.add_fenced_segments();
  *answer.mutable_id() = command.id();
  answer.set_incarnation(incarnation_);
  answer.set_disk_id(disk_.disk_id);
  answer.set_is_corrupt(entry != disk_.replicas.end() && entry->second.is_corrupt);
  if (const Replica* replica = find_replica(key)) {
    world_.kernel.count_branch("nonempty segment fenced");
    answer.mutable_prefix()->set_first_sequence_number(replica->first_sequence_number);
    answer.mutable_prefix()->set_record_count(replica->size_bytes);
    answer.mutable_prefix()->set_size_bytes(replica->size_bytes);
  }
  send_report_(report);
}

SimulatedBlockStore* find_reachable_store(World& world, MachineId source, WorkerId worker_id) {
  const auto entry = world.running_stores.find(worker_id);
  return entry != world.running_stores.end() && entry->second->is_reachable_from(source) ? entry->second
                                                                                         : nullptr;
}

}  // namespace lockstep::simulation
