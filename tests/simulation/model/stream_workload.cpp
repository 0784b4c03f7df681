#include "simulation/model/stream_workload.h"

#include "common/error_message.h"
#include "simulation/model/simulated_block_store.h"

namespace lockstep::simulation {

namespace wire = storage::wire;

StreamWorkload::StreamWorkload(World& world, SimulatedClient& client, std::string name, uint64_t record_count)
    : world_(world), client_(client), name_(std::move(name)), record_count_(record_count) {
  open_writer();
}

void StreamWorkload::crash_writer() {
  if (!is_writing_) return;
  next_sequence_number_ -= world_.kernel.draw_integer(0, std::min<uint64_t>(next_sequence_number_, 2));
  open_writer();
}

void StreamWorkload::send_request(wire::CatalogRequest request) {
  request.set_dataset_name(name_);
  client_.send_catalog_request(
      request, [this, request, writer_id = stream_writer_id_](const wire::CatalogResponse& response) {
        if (writer_id != stream_writer_id_) return;
        if (!awaits_disk(response)) return handle_assignment(response);
        world_.kernel.schedule_action(writer_lifetime_, 1s, [this, request] { send_request(request); });
      });
}

// Only a disk fault lasts long enough for the catalog to report a stalled recovery. A real client retries
// too.
bool StreamWorkload::awaits_disk(const wire::CatalogResponse& response) const {
  return to_status(response.error()).code() == ErrorCode::kUnavailable &&
         world_.kernel.get_time() <= world_.disk_fault_end_time + kAbortLimit;
}

void StreamWorkload::open_writer() {
  world_.kernel.print_trace("{} opens a writer at sequence number {}", name_, next_sequence_number_);
  is_writing_ = false;
  writer_lifetime_ = {};
  stream_writer_id_ = world_.kernel.draw_identifier();
  wire::CatalogRequest request;
  request.mutable_open_writer()->set_stream_writer_id(stream_writer_id_);
  request.mutable_open_writer()->set_first_sequence_number(next_sequence_number_);
  send_request(std::move(request));
}

void StreamWorkload::handle_assignment(const wire::CatalogResponse& response) {
  const Status status = to_status(response.error());
  world_.kernel.print_trace("{}: {} segments are assigned: {}{}", name_,
                            response.assignment().segments_size(), status.message(),
                            response.assignment().placement_error().message());
  // The delayed request of a crashed writer can replace its successor, which then opens again.
  if (status.code() == ErrorCode::kAborted || status.code() == ErrorCode::kFailedPrecondition) {
    world_.kernel.count_branch("stream writer fenced");
    return open_writer();
  }
  world_.kernel.check_invariant(status.ok(), "the writer of {} failed: {}", name_, status.message());
  is_writing_ = true;
  segment_.reset();
  segment_record_count_ = 0;
  if (response.assignment().segments().empty()) {
    return world_.kernel.schedule_action(writer_lifetime_, 300ms, [this] { seal_segment(); });
  }
  segment_ = response.assignment().segments(0);
  append_record();
}

void StreamWorkload::append_record() {
  bool is_appended = true;
  for (const wire::SegmentReplica& replica : segment_->replicas()) {
    SimulatedBlockStore* store =
        find_reachable_store(world_, kClientMachine, {replica.address().worker_id()});
    if (store != nullptr && store->is_writer_fenced(stream_writer_id_)) return open_writer();
    is_appended &= store != nullptr && store->append_record(replica, storage::to_block_key(segment_->id()),
                                                            stream_writer_id_, next_sequence_number_);
  }
  world_.kernel.schedule_action(writer_lifetime_, world_.kernel.draw_duration(20ms, 800ms),
                                [this, is_appended] { is_appended ? sync_record() : seal_segment(); });
}

void StreamWorkload::sync_record() {
  for (const wire::SegmentReplica& replica : segment_->replicas()) {
    SimulatedBlockStore* store =
        find_reachable_store(world_, kClientMachine, {replica.address().worker_id()});
    if (store == nullptr ||
        !store->sync_segment(replica, storage::to_block_key(segment_->id()), stream_writer_id_))
      return seal_segment();
  }
  world_.kernel.print_trace("{}: record {} is acknowledged in segment {:016x}", name_, next_sequence_number_,
                            segment_->id().unique_id());
  ++segment_record_count_;
  if (++next_sequence_number_ == record_count_) return seal_stream();
  if (world_.kernel.draw_boolean(0.25)) return seal_segment();
  append_record();
}

void StreamWorkload::seal_segment() {
  wire::CatalogRequest request;
  wire::UpdateWriter& update = *request.mutable_update_writer();
  update.set_stream_writer_id(stream_writer_id_);
  update.set_open_segment_count(2);
  if (segment_) {
    wire::SegmentSeal& seal = *update.add_seals();
    seal.set_index(segment_->index());
    seal.mutable_prefix()->set_first_sequence_number(next_sequence_number_ - segment_record_count_);
    seal.mutable_prefix()->set_record_count(segment_record_count_);
    seal.mutable_prefix()->set_size_bytes(segment_record_count_);
  }
  send_request(std::move(request));
}

// The last segment stays open, so the catalog must recover its acknowledged records.
void StreamWorkload::seal_stream() {
  world_.kernel.print_trace("{} requests the seal", name_);
  has_requested_seal_ = true;
  is_writing_ = false;
  wire::CatalogRequest request;
  request.set_dataset_name(name_);
  request.set_seal_stream(true);
  client_.send_catalog_request(request, [this](const wire::CatalogResponse& response) {
    if (awaits_disk(response)) return world_.kernel.schedule_action(1s, [this] { seal_stream(); });
    const Status status = to_status(response.error());
    // The job may have consumed and deleted the stream before a repetition of this request.
    world_.kernel.check_invariant(status.ok() || status.code() == ErrorCode::kNotFound,
                                  "sealing {} failed: {}", name_, status.message());
  });
}

}  // namespace lockstep::simulation
