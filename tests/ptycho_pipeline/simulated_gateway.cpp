#include "ptycho_pipeline/simulated_gateway.h"

#include "ptycho/control/gateway_table.h"

namespace lockstep::ptycho {

void SimulatedGateway::send_message(SimulatedMessage message, double arrival_time) {
  message.summary.arrival_time = arrival_time;
  connection_.push_back(std::move(message));
}

void SimulatedGateway::restart_process() {
  connection_.clear();
  table_.reset();
  policy_ = CapturePolicy(is_standby_);
  query_responder_ = {};
  published_ = {};
  is_connected_ = false;
  next_sequence_number_ += 1000;
}

void SimulatedGateway::capture_messages(bool has_heard_primary, bool must_stop, double now) {
  for (; !connection_.empty() && connection_.front().summary.arrival_time <= now; connection_.pop_front()) {
    SimulatedMessage& message = connection_.front();
    message.summary.sequence_number = next_sequence_number_++;
    message.summary.arrival_time = now + clock_offset_;
    spool_[message.summary.sequence_number] = message;
    if (message.summary.kind == RecordSummary::Kind::kData) captured_frames_.insert(message.frame);
  }
  is_leaving_ |= must_stop;
  policy_.handle_evidence({.elapsed_seconds = kTickSeconds,
                           .is_registered = table_.has_value(),
                           .has_heard_primary = has_heard_primary,
                           .must_stop = is_leaving_});
  if (policy_.should_capture()) is_connected_ |= !is_standby_ || published_.is_capturing;
  if (!policy_.should_capture() && connection_.empty()) is_connected_ = false;
}

void SimulatedGateway::upload_part(const Part& part, SimulatedCluster& cluster, std::mt19937_64& random) {
  const std::string stream_name = table_->get_upload_stream(part.id);
  if (stream_name.empty() || cluster.streams.at(stream_name).is_sealed) return;
  for (auto entry = spool_.lower_bound(table_->get_acknowledged_sequence_number(part.id));
       entry != spool_.end() && entry->first < part.end_sequence_number; ++entry) {
    const RecordSummary::Kind kind = entry->second.summary.kind;
    if (kind == RecordSummary::Kind::kStart) table_->handle_start_stored(part.id);
    if (kind == RecordSummary::Kind::kData)
      cluster.streams.at(stream_name).frames[{id_, entry->first}] = entry->second.frame;
    if (random() % 8 == 0) return;  // The acknowledgement is lost.
    table_->handle_acknowledgement(part.id, entry->first + 1);
  }
  if (!part.is_open()) table_->handle_part_stored(part.id);
}

void SimulatedGateway::publish_report(SimulatedCluster& cluster, double now) {
  GatewayReport report{
      .revision = published_.revision + 1, .socket_index = socket_index_, .frames = table_->get_report()};
  report.is_capturing = policy_.should_capture() || is_connected_ ||
                        spool_.lower_bound(report.frames.end_sequence_number) != spool_.end();
  report.has_stopped = is_leaving_ && !report.may_hold_messages();
  report.answered_query_number =
      query_responder_.answer_query(report, cluster.record.query_number, now + clock_offset_);
  if (now - publication_time_ < get_report_interval_seconds(published_, report, cluster.record)) return;
  cluster.reports[id_] = published_ = report;
  publication_time_ = now;
  table_->handle_report_published(report.frames);
}

void SimulatedGateway::forward_records(SimulatedCluster& cluster, std::mt19937_64& random, double now) {
  if (!table_) {
    published_ = cluster.reports.contains(id_) ? cluster.reports[id_] : GatewayReport{.frames = {id_}};
    table_.emplace(SpoolContent::kFrames, published_.frames);
  }
  auto entry = spool_.lower_bound(table_->get_report().end_sequence_number);
  while (entry != spool_.end() && table_->add_record(entry->second.summary)) ++entry;
  if (entry == spool_.end()) table_->advance_time(now + clock_offset_);
  if (entry == spool_.end() && !is_connected_) table_->interrupt_part();
  if (random() % 3 != 0) table_->set_routes(cluster.record.routes);
  for (const Part& part : table_->get_report().parts) upload_part(part, cluster, random);
  if (random() % 3 != 0) publish_report(cluster, now);
  spool_.erase(spool_.begin(), spool_.lower_bound(table_->get_release_sequence_number()));
}

}  // namespace lockstep::ptycho
