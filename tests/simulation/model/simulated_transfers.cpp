#include "simulation/model/simulated_transfers.h"

#include "common/error_message.h"
#include "simulation/model/block_access.h"
#include "storage/transfer/range_fetch.h"
#include "storage/transfer/replicated_write.h"
#include "worker/core/failure.h"

namespace lockstep::simulation {

namespace wire = storage::wire;

SimulatedTransfers::SimulatedTransfers(World& world, WorkerId worker_id, const Lifetime& process,
                                       SimulatedBlockStore& store, LinkMonitor& monitor,
                                       SimulatedBlockStore::ReportSender send_report)
    : world_(world),
      worker_id_(worker_id),
      store_(store),
      send_report_(std::move(send_report)),
      loop_(world, get_worker_machine(worker_id), process),
      context_{.peers = {loop_, /*data_key=*/"", &monitor}} {
  context_.get_time = [this] { return world_.kernel.get_time(); };
  context_.generate_block_id = [this] { return world_.kernel.draw_identifier(); };
  context_.send_lookup = [this](wire::Lookup lookup, storage::LookupCallback on_result) {
    lookup.set_lookup_id(++last_lookup_id_);
    send_lookup(lookup);
    lookups_.try_emplace(last_lookup_id_, std::move(lookup), std::move(on_result));
  };
  context_.peers.set_local_worker(worker_id.value, std::bind_front(&SimulatedTransfers::execute_request, this,
                                                                   std::cref(loop_.lifetime)));
}

PendingOperation SimulatedTransfers::read_sections(const std::vector<Read>& reads,
                                                   std::function<void(std::vector<Sections>)> on_read,
                                                   FailureCallback on_failure) {
  struct Section {
    size_t read_index = 0;
    proto::Part part;
    uint64_t key = 0;
    size_t offset = 0;  ///< Of its block in the buffer.
  };
  std::vector<Section> sections;
  const auto buffer = std::make_shared<std::vector<std::byte>>();
  storage::FetchPlan plan;
  for (size_t index = 0; index < reads.size(); ++index) {
    for (const proto::WorkerAddress& address : reads[index].manifest.workers())
      plan.workers[address.worker_id()] = address;
    for (const proto::Part& part : reads[index].manifest.parts()) {
      const size_t offset = buffer->size();
      for (const uint64_t key : part.section_keys()) {
        if (key == reads[index].selected_key.value_or(key)) sections.push_back({index, part, key, offset});
      }
      if (sections.empty() || sections.back().offset != offset) continue;
      plan.ranges.push_back({.block_index = plan.blocks.size(), .size_bytes = part.block().size_bytes()});
      plan.blocks.push_back(part.block());
      buffer->resize(offset + part.block().size_bytes());
    }
  }
  plan.store_bytes = storage::make_buffer_sink(buffer->data());
  auto on_fetched = [this, buffer, sections = std::move(sections), read_count = reads.size(),
                     on_read = std::move(on_read),
                     on_failure = std::move(on_failure)](const storage::FetchResult& result) {
    if (!result.status.ok()) {
      world_.kernel.count_branch("worker's read failed");
      proto::Failure failure = make_infrastructure_failure(result.status);
      if (result.last_holder.worker_id() != 0) failure.set_suspect_worker_id(result.last_holder.worker_id());
      return on_failure(std::move(failure));
    }
    std::vector<Sections> values(read_count);
    for (const Section& section : sections) {
      values[section.read_index][section.key].add_value(decode_section(
          world_, section.part, section.key, std::to_integer<uint64_t>(buffer->at(section.offset))));
    }
    on_read(std::move(values));
  };
  return storage::fetch_ranges(context_, std::move(plan), std::move(on_fetched));
}

PendingOperation SimulatedTransfers::write_block(AttemptId attempt_id, Sections sections,
                                                 uint32_t replication_factor,
                                                 std::function<void(Result<proto::Part>)> on_written) {
  const storage::Payload payload = storage::make_payload(std::string(sections.size(), '\0'));
  return storage::write_replicated_block(
      context_, {attempt_id.value, {payload.bytes}, payload.owner, replication_factor},
      [this, sections = std::move(sections),
       on_written = std::move(on_written)](const Result<proto::BlockRef>& block) {
        if (block.ok()) return on_written(record_block(world_, *block, sections));
        world_.kernel.count_branch("worker's write failed");
        on_written(block.status());
      });
}

void SimulatedTransfers::accept_connection(std::unique_ptr<Socket> socket) {
  const auto connection = connections_.emplace(connections_.end());
  connection->lifetime = loop_.lifetime.create_sibling();
  connection->socket = std::move(socket);
  connection->socket->on_closed = [this, connection] { connections_.erase(connection); };
  connection->socket->on_frame = [this, connection](const std::string&) {
    connection->socket->send_frame({});
    loop_.next_socket = std::move(connection->socket);
    connection->channel.emplace(
        loop_, FileDescriptor(),
        std::bind_front(&SimulatedTransfers::serve_request, this, std::ref(*connection)),
        [this, connection](const Status&) { connections_.erase(connection); });
  };
}

void SimulatedTransfers::serve_request(IncomingConnection& connection, const wire::TransferRequest& request,
                                       const storage::Payload& payload) {
  execute_request(connection.lifetime, request, payload,
                  [&connection, request_id = request.request_id()](const storage::TransferResult& result) {
                    wire::TransferResponse response;
                    response.set_request_id(request_id);
                    if (!result.status.ok()) *response.mutable_error() = to_proto(result.status);
                    for (const uint32_t index : result.missing_range_indexes)
                      response.add_missing_range_indexes(index);
                    connection.channel->send_message(response, result.payload);
                  });
}

void SimulatedTransfers::execute_request(const Lifetime& owner, const wire::TransferRequest& request,
                                         const storage::Payload& payload,
                                         const storage::TransferCallback& on_result) {
  if (request.has_verify()) store_.detect_corruption(storage::to_block_key(request.verify()));
  if (!request.has_append())
    return store_.run_on_disk(owner, [this, request, on_result] { on_result(read_ranges(request.read())); });
  const wire::Append& append = request.append();
  const Replica replica{payload.bytes.size(), append.needs_sync() ? payload.bytes.size() : 0};
  const Duration delay = world_.kernel.draw_duration(1ms, 30ms) * world_.slowdowns[worker_id_].disk_factor;
  world_.kernel.schedule_action(loop_.lifetime, delay,
                                [this, key = storage::to_block_key(append.id()), replica] {
                                  store_.run_on_disk(loop_.lifetime, [this, key, replica] {
                                    if (store_.get_write_status().ok()) store_.write_replica(key, replica);
                                  });
                                });
  world_.kernel.schedule_action(owner, delay, [this, &owner, on_result] {
    store_.run_on_disk(owner, [this, on_result] { on_result({store_.get_write_status()}); });
  });
}

storage::TransferResult SimulatedTransfers::read_ranges(const wire::ReadRanges& read) const {
  storage::TransferResult result;
  std::string bytes;
  for (int index = 0; index < read.ranges_size(); ++index) {
    const wire::BlockRange& range = read.ranges(index);
    const Replica* replica = store_.find_replica(storage::to_block_key(range.id()));
    const bool is_missing = replica == nullptr || replica->size_bytes < range.offset() + range.size_bytes();
    if (is_missing) result.missing_range_indexes.push_back(index);
    bytes.append(range.size_bytes(), static_cast<char>(is_missing ? 0 : replica->first_sequence_number));
  }
  result.payload = storage::make_payload(std::move(bytes));
  return result;
}

void SimulatedTransfers::handle_command(const wire::WorkerStorageCommand& command) {
  for (const wire::LookupResult& result : command.lookup_results()) {
    if (const auto entry = lookups_.extract(result.lookup_id())) entry.mapped().second(result);
  }
}

void SimulatedTransfers::repeat_lookups() {
  for (const auto& [lookup_id, entry] : lookups_) send_lookup(entry.first);
}

void SimulatedTransfers::send_lookup(const wire::Lookup& lookup) {
  wire::WorkerStorageReport report;
  *report.add_lookups() = lookup;
  send_report_(report);
}

}  // namespace lockstep::simulation
