#include "ptycho_pipeline/beamline_model.h"

#include <cmath>
#include <deque>

#include "ptycho/control/controller.h"
#include "ptycho/control/part_table.h"

namespace lockstep::ptycho {
namespace {

using enum ModelFaultKind;
using Kind = RecordSummary::Kind;

constexpr double kEpoch = 1000;
constexpr double kReportIntervalSeconds = 0.25;
constexpr double kTakeoverSeconds = 0.5;
constexpr double kTimeoutSeconds = 600;

struct Message {
  RecordSummary summary;
  size_t scan_index = 0;
};

bool silences_gateway(const ModelFault& fault) { return fault.kind != kLoss && fault.kind != kStall; }

/// A standby disconnects at the first pause of the detector after the primary has returned.
bool is_connected(const BeamlineModel& model, size_t gateway_index, double time) {
  if (!model.has_standby || gateway_index == 0) return true;
  return std::ranges::any_of(model.gateways[0].faults, [&](const ModelFault& fault) {
    const double connect_time = fault.start_time + kTakeoverSeconds;
    double disconnect_time = fault.end_time;
    for (const ModelScan& scan : model.scans) {
      if (scan.has_series && scan.start_time <= disconnect_time)
        disconnect_time = std::max(disconnect_time, scan.start_time + scan.duration + kTransitSeconds);
    }
    return silences_gateway(fault) && connect_time < fault.end_time && connect_time <= time &&
           time < disconnect_time;
  });
}

/// Returns the messages that are sent to one gateway. A PUSH socket alternates between its connections.
std::vector<Message> select_messages(const BeamlineModel& model, size_t gateway_index, SpoolContent content,
                                     std::span<const Message> messages) {
  std::vector<Message> selected;
  for (size_t index = 0; index < messages.size(); ++index) {
    const double time = messages[index].summary.arrival_time;
    const auto disconnects_primary = [&](const ModelFault& fault) {
      return fault.kind == kRestart && fault.start_time <= time && time < fault.end_time;
    };
    bool is_selected = is_connected(model, gateway_index, time);
    if (model.has_standby && content == SpoolContent::kFrames && is_connected(model, 1, time)) {
      is_selected = gateway_index ==
                    (std::ranges::any_of(model.gateways[0].faults, disconnects_primary) ? 1 : index % 2);
    }
    if (model.pushes_positions && content == SpoolContent::kPositions) {
      const auto is_active = [&](const ModelFault& fault) {
        return fault.start_time <= time && time < fault.end_time;
      };
      is_selected =
          gateway_index == (std::ranges::any_of(model.gateways[0].faults, is_active) ? index % 2 : 0);
    }
    if (is_selected) selected.push_back(messages[index]);
  }
  return selected;
}

/// What one gateway has of one source.
class ModelSpool {
 public:
  ModelSpool(uint64_t id, SpoolContent content, std::span<const Message> sent, const ModelGateway& gateway)
      : table_(content, {id}) {
    std::vector<ModelFault> faults = gateway.faults;
    std::ranges::sort(faults, {}, &ModelFault::start_time);
    for (Message message : sent) {
      double& time = message.summary.arrival_time;
      message.summary.sequence_number = messages_.size();
      bool is_lost = false;
      for (const ModelFault& fault : faults) {
        const bool applies =
            content == SpoolContent::kFrames ? fault.affects_frames : fault.affects_positions;
        if (!applies || time < fault.start_time) continue;
        is_lost |= (fault.kind == kLoss || fault.kind == kRestart) && time < fault.end_time;
        if (fault.kind == kStall || fault.kind == kPause) time = std::max(time, fault.end_time);
        if (fault.kind == kRestart) ++message.summary.sequence_number;
      }
      time += kEpoch + gateway.clock_error;
      if (!is_lost) messages_.push_back(std::move(message));
    }
  }

  bool is_empty() const { return next_index_ == messages_.size() && table_.get_report().parts.empty(); }

  /// Returns whether the last message is so old that the controller has drawn its conclusions.
  bool is_idle() const {
    return messages_.empty() ||
           table_.get_report().indexed_until_time > messages_.back().summary.arrival_time + 3;
  }

  Extent compute_extent(size_t scan_index, double until_time = HUGE_VAL) const {
    Extent extent;
    for (const auto& [summary, index] : messages_) {
      if (index == scan_index && summary.kind == Kind::kData && summary.arrival_time <= until_time)
        extent.merge_extent(
            {summary.first_index, summary.end_index, summary.arrival_time, summary.arrival_time});
    }
    return extent;
  }

  /// Stores at most `upload_count` parts in `streams`, and returns the next report.
  SpoolReport forward_parts(const Routes& routes, double now, bool is_capturing, size_t upload_count,
                            std::map<std::string, std::vector<const Message*>>& streams) {
    table_.set_routes(routes);
    const auto has_message = [&] {
      return next_index_ < messages_.size() && messages_[next_index_].summary.arrival_time <= now;
    };
    while (has_message() && table_.add_record(messages_[next_index_].summary)) ++next_index_;
    if (!has_message()) table_.advance_time(now);
    if (!has_message() && !is_capturing) table_.interrupt_part();
    const auto find_message = [&](uint64_t sequence_number) {
      return std::ranges::lower_bound(messages_, sequence_number, {},
                                      [](const Message& message) { return message.summary.sequence_number; });
    };
    for (const Part& part : table_.get_report().parts) {
      const std::string stream_name = table_.get_upload_stream(part.id);
      if (stream_name.empty()) continue;
      if (upload_count-- == 0) break;
      for (const Message& message : std::span(find_message(table_.get_acknowledged_sequence_number(part.id)),
                                              find_message(part.end_sequence_number))) {
        if (message.summary.kind == Kind::kData) streams[stream_name].push_back(&message);
      }
      table_.handle_acknowledgement(part.id, part.end_sequence_number);
      if (part.has_start) table_.handle_start_stored(part.id);
      if (!part.is_open()) table_.handle_part_stored(part.id);
    }
    return table_.get_report();
  }

 private:
  std::vector<Message> messages_;
  size_t next_index_ = 0;
  PartTable table_;
};

std::vector<Message> make_detector_messages(const BeamlineModel& model) {
  std::vector<Message> messages;
  for (size_t scan_index = 0; scan_index < model.scans.size(); ++scan_index) {
    const ModelScan& scan = model.scans[scan_index];
    if (!scan.has_series) continue;
    const SeriesId series{scan_index, std::to_string(scan_index)};
    const auto send_message = [&](Kind kind, uint32_t index) {
      const double time = scan.start_time + scan.duration * index / kModelFrameCount;
      messages.push_back(
          {{0, kind, time, series, kind == Kind::kStart ? kModelFrameCount : 0, index, index + 1},
           scan_index});
    };
    send_message(Kind::kStart, 0);
    for (uint32_t index = 0; index < scan.trigger_count; ++index) send_message(Kind::kData, index);
    send_message(Kind::kEnd, scan.trigger_count - 1);
  }
  return messages;
}

std::vector<Message> make_position_messages(const BeamlineModel& model) {
  std::vector<Message> messages;
  for (size_t scan_index = 0; scan_index < model.scans.size(); ++scan_index) {
    const ModelScan& scan = model.scans[scan_index];
    if (!scan.has_acquisition) continue;
    uint64_t sent_count = 0;
    const auto send_message = [&](Kind kind, uint32_t trigger_count) {
      RecordSummary summary{.kind = kind,
                            .arrival_time = scan.start_time + model.position_latency +
                                            scan.duration * (trigger_count - 1) / kModelFrameCount};
      if (kind == Kind::kData) {
        if (model.sends_series_id) summary.series = SeriesId{scan_index};
        summary.first_index = sent_count;
        summary.end_index = sent_count = trigger_count - scan.missed_trigger_count;
      }
      messages.push_back({summary, scan_index});
    };
    send_message(Kind::kStart, model.batch_size == kModelFrameCount ? scan.trigger_count : 1);
    for (uint32_t count = scan.missed_trigger_count + model.batch_size; count < scan.trigger_count;
         count += model.batch_size) {
      send_message(Kind::kData, count);
    }
    send_message(Kind::kData, scan.trigger_count);
    send_message(Kind::kEnd, scan.trigger_count);
  }
  return messages;
}

class Simulation {
 public:
  explicit Simulation(const BeamlineModel& model)
      : model_(model),
        controller_({.subscribes = model.gateways.size() > 1 && !model.has_standby,
                     .position_origin = PositionOrigin::kLive,
                     .idle_timeout_seconds = 30,
                     .has_pandabox = model.has_pandabox,
                     .active_scan_limit = model.active_scan_limit},
                    {}),
        outcomes_(model.scans.size(), '.') {
    const std::vector<Message> frames = make_detector_messages(model);
    const std::vector<Message> positions = make_position_messages(model);
    for (size_t index = 0; index < model.gateways.size(); ++index) {
      using enum SpoolContent;
      frame_spools_.emplace_back(2 * index + 1, kFrames, select_messages(model, index, kFrames, frames),
                                 model.gateways[index]);
      position_spools_.emplace_back(2 * index + 2, kPositions,
                                    select_messages(model, index, kPositions, positions),
                                    model.gateways[index]);
    }
    for (size_t index = 0; index < outcomes_.size(); ++index) {
      if (has_frames(index)) outcomes_[index] = '?';
    }
  }

  std::string run_scans() {
    for (double time = 0; time < model_.scans.back().start_time + kTimeoutSeconds && !is_finished();
         time += kReportIntervalSeconds) {
      for (size_t index = 0; index < model_.gateways.size(); ++index) publish_report(index, time);
      std::deque<Operation> operations;
      std::ranges::move(controller_.handle_reports(reports_, false, kEpoch + time),
                        std::back_inserter(operations));
      for (; !operations.empty(); operations.pop_front()) {
        const Operation& operation = operations.front();
        const Outcome outcome = run_operation(operation);
        // The controller repeats this step until it sees the deletion.
        if (operation.step == Step::kDeleteReport)
          std::ranges::move(controller_.handle_reports(reports_, false, kEpoch + time),
                            std::back_inserter(operations));
        std::ranges::move(controller_.handle_outcome(operation, outcome, kEpoch + time),
                          std::back_inserter(operations));
      }
    }
    for (const auto& [index, outcome] : wrong_outcomes_) outcomes_[index] = outcome;
    return outcomes_;
  }

 private:
  bool is_finished() const {
    return record_.active_scan_names.empty() && std::ranges::all_of(frame_spools_, &ModelSpool::is_empty) &&
           std::ranges::all_of(position_spools_, &ModelSpool::is_idle);
  }

  void publish_report(size_t index, double time) {
    const ModelGateway& gateway = model_.gateways[index];
    for (const ModelFault& fault : gateway.faults) {
      if (silences_gateway(fault) && fault.start_time <= time && time < fault.end_time) return;
    }
    const double now = kEpoch + time + gateway.clock_error;
    GatewayReport& report = reports_[index];
    ++report.revision;
    report.publication_time = now;
    report.is_standby = index > 0;
    // A standby publishes that it captures before it connects.
    report.is_capturing =
        is_connected(model_, index, time) || is_connected(model_, index, time + kReportIntervalSeconds);
    report.answered_query_number = record_.query_number;
    // Positions upload faster than frames.
    report.frames = frame_spools_[index].forward_parts(record_.routes, now, report.is_capturing, 2, streams_);
    report.positions =
        position_spools_[index].forward_parts(record_.routes, now, report.is_capturing, SIZE_MAX, streams_);
  }

  Outcome run_operation(const Operation& operation) {
    const ScanStatus& scan = operation.scan;
    Outcome outcome{.job_id = {1}, .result = {.state = ResultState::kFinal}};
    if (operation.step == Step::kSaveRecord) record_ = operation.record;
    if (operation.step == Step::kDeleteReport) reports_.erase(operation.gateway_id);
    if (operation.step == Step::kLoadScan) outcome.scans = {statuses_.at(scan.name)};
    if (operation.step == Step::kSealFrames)
      outcome.frame_count = scan.frame_count + streams_[scan.get_stream_name()].size();
    if (operation.step == Step::kStorePositions) {
      if (scan.position_stream_names.empty()) return outcome;
      record_outcome(scan, check_positions(scan));
      outcome.has_positions = outcomes_[scan.series.number] != 'E';
      if (!outcome.has_positions) outcome.status = {ErrorCode::kInvalidArgument, "the positions differ"};
    }
    if (operation.step == Step::kDeliverResult && outcomes_[scan.series.number] == '~')
      outcome.result.frame_counts.rejected_by_reason["no_position"] = 1;
    if (operation.step == Step::kSaveStatus) {
      (statuses_[scan.name] = scan).is_sealed = scan.seal_time > 0;
      if (scan.is_pairing_decided() && scan.position_stream_names.empty()) record_outcome(scan, 'E');
    }
    for (uint32_t generation = 1; operation.step == Step::kLoadSeries; ++generation) {
      const auto status = statuses_.find(make_scan_name("", scan.series, generation));
      if (status == statuses_.end()) break;
      outcome.scans.push_back(status->second);
    }
    return outcome;
  }

  void record_outcome(const ScanStatus& scan, char outcome) {
    outcomes_[scan.series.number] = outcome;
    if (outcome == 'W' || outcome == 'U') wrong_outcomes_.try_emplace(scan.series.number, outcome);
  }

  bool has_frames(size_t scan_index) const {
    return std::ranges::any_of(
        frame_spools_, [&](const ModelSpool& spool) { return !spool.compute_extent(scan_index).is_empty(); });
  }

  /// Returns 'U' as defined in beamline_model.h, or else 'W'.
  char classify_wrong_pairing(size_t scan_index, size_t other_index) const {
    if (model_.sends_series_id) return 'W';
    const auto has_no_evidence = [&](double time) {
      return count_arrived_entries(position_spools_, scan_index, time) == 0 &&
             count_arrived_entries(frame_spools_, other_index, time) == 0;
    };
    for (size_t index = 0; index < frame_spools_.size(); ++index) {
      const Extent frames = frame_spools_[index].compute_extent(scan_index);
      const double tolerance = 1 + (frames.last_time - frames.first_time) / (kModelFrameCount - 1);
      const double other_end_time = position_spools_[index].compute_extent(other_index).last_time;
      if (frames.is_empty() || std::abs(other_end_time - frames.last_time) > tolerance) continue;
      const double decision_time = frames.last_time + 2 * tolerance - model_.gateways[index].clock_error;
      if (has_no_evidence(decision_time)) return 'U';
    }
    return 'W';
  }

  /// Returns the greatest end index that any gateway has of the scan at `time`, which has no clock error.
  uint64_t count_arrived_entries(std::span<const ModelSpool> spools, size_t scan_index, double time) const {
    Extent extent;
    for (size_t index = 0; index < spools.size(); ++index)
      extent.merge_extent(
          spools[index].compute_extent(scan_index, time + model_.gateways[index].clock_error));
    return extent.end_index;
  }

  char check_positions(const ScanStatus& scan) {
    const size_t scan_index = scan.series.number;
    std::map<uint64_t, size_t> scan_indices_by_frame;
    for (const std::string& name : scan.position_stream_names) {
      for (const Message* message : streams_[name]) {
        for (uint64_t index = message->summary.first_index; index < message->summary.end_index; ++index) {
          // merge_stored_acquisition refuses two different positions for one frame.
          if (scan_indices_by_frame.try_emplace(index, message->scan_index).first->second !=
              message->scan_index)
            return 'E';
        }
      }
    }
    for (const auto& [frame_index, source_index] : scan_indices_by_frame) {
      if (source_index == scan_index && model_.scans[scan_index].missed_trigger_count == 0) continue;
      return scan.pairing_state == PairingState::kPairedShortSeries
                 ? classify_wrong_pairing(scan_index, source_index)
                 : 'W';
    }
    if (scan_indices_by_frame.size() < model_.scans[scan_index].trigger_count) return '~';
    return '+';
  }

  const BeamlineModel& model_;
  Controller controller_;
  std::vector<ModelSpool> frame_spools_;
  std::vector<ModelSpool> position_spools_;
  GatewayReports reports_;
  ControllerRecord record_;
  std::map<std::string, ScanStatus> statuses_;
  std::map<std::string, std::vector<const Message*>> streams_;
  std::string outcomes_;  ///< Of the latest versions.
  std::map<size_t, char> wrong_outcomes_;
};

}  // namespace

std::string run_beamline_model(const BeamlineModel& model) { return Simulation(model).run_scans(); }

}  // namespace lockstep::ptycho
