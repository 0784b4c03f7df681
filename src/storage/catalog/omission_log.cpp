#include "storage/catalog/omission_log.h"

#include "storage/catalog/catalog_records.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// A worker that has missed more page-ins reports all its replicas.
constexpr size_t kMaximumRecordCount = 256;
/// Keeps the position of a worker that holds none of the blocks within the records.
constexpr uint64_t kBroadcastPageInCount = 32;

}  // namespace

void OmissionLog::restore_record(const wire::PageInRecord& record) {
  records_.push_back(record);
  durable_count_ = record.number();
}

void OmissionLog::submit_page_in(Mutation mutation, const std::vector<proto::BlockRef>& blocks) {
  wire::PageInRecord record;
  record.set_number(records_.empty() ? 1 : records_.back().number() + 1);
  std::map<WorkerId, std::vector<const proto::BlockId*>> ids_by_holder;
  for (const proto::BlockRef& block : blocks) {
    proto::BlockRef& entry = *record.add_blocks();
    *entry.mutable_id() = block.id();
    *entry.mutable_worker_ids() = block.worker_ids();
    for (const uint32_t worker_id : block.worker_ids()) ids_by_holder[{worker_id}].push_back(&block.id());
  }
  for (const auto& [worker_id, ids] : ids_by_holder) {
    const WorkerEntry* worker = context_.workers.find_worker(worker_id);
    if (worker == nullptr) continue;
    wire::OmissionCommand& command = add_command(worker_id, worker->has_inventory);
    for (const proto::BlockId* id : ids) *command.add_revealed_ids() = *id;
  }
  mutation.puts.push_back(make_page_in_put(record));
  records_.push_back(std::move(record));
  if (records_.size() > kMaximumRecordCount) {
    mutation.deletes.push_back({make_page_in_put(records_.front()).key});
    records_.pop_front();
  }
  context_.log.submit_mutation(std::move(mutation), [this] {
    if (++durable_count_ % kBroadcastPageInCount != 0) return;
    for (const auto& [worker_id, worker] : context_.workers.get_workers()) {
      if (worker.has_inventory) add_command(worker_id, /*has_position=*/true);
    }
  });
}

void OmissionLog::continue_inventory(WorkerId worker_id, const wire::PagingPosition& position) {
  wire::OmissionCommand& command = add_command(worker_id, /*has_position=*/true);
  command.set_continues_inventory(true);
  if (position.generation() != context_.generation || position.page_in_count() > durable_count_ ||
      (!records_.empty() && position.page_in_count() + 1 < records_.front().number()))
    return command.set_reveals_all(true);
  for (auto record = records_.rbegin();
       record != records_.rend() && record->number() > position.page_in_count(); ++record) {
    for (const proto::BlockRef& block : record->blocks()) {
      if (contains_value(block.worker_ids(), worker_id.value)) *command.add_revealed_ids() = block.id();
    }
  }
}

void OmissionLog::omit_replica(WorkerId worker_id, const std::string& dataset_name,
                               const proto::BlockRef& block) {
  auto& commands = *context_.workers.get_command(worker_id).mutable_omissions();
  if (commands.empty() || commands.rbegin()->omitted_datasets().empty())
    add_command(worker_id, /*has_position=*/true);
  auto& datasets = *commands.rbegin()->mutable_omitted_datasets();
  if (datasets.empty() || datasets.rbegin()->dataset_name() != dataset_name)
    datasets.Add()->set_dataset_name(dataset_name);
  wire::Replica& replica = *datasets.rbegin()->add_replicas();
  *replica.mutable_id() = block.id();
  replica.set_size_bytes(block.size_bytes());
  blocks_.remove_replica(to_block_key(block.id()), worker_id);
}

wire::OmissionCommand& OmissionLog::add_command(WorkerId worker_id, bool has_position) {
  wire::OmissionCommand& command = *context_.workers.get_command(worker_id).add_omissions();
  if (!has_position) return command;
  command.mutable_position()->set_generation(context_.generation);
  command.mutable_position()->set_page_in_count(durable_count_);
  return command;
}

}  // namespace lockstep::storage
