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
constexpr double kTimeoutSeconds = 600;

struct Message {
  RecordSummary summary;
  size_t scan_index = 0;
};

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
  const std::vector<Message>& get_messages() const { return messages_; }

  /// Stores at most `upload_count` parts in `streams`, and returns the next report.
  SpoolReport forward_parts(const Routes& routes, double now, size_t upload_count,
                            std::map<std::string, std::vector<const Message*>>& streams) {
    table_.set_routes(routes);
    const auto has_message = [&] {
      return next_index_ < messages_.size() && messages_[next_index_].summary.arrival_time <= now;
    };
    while (has_message() && table_.add_record(messages_[next_index_].summary)) ++next_index_;
    if (!has_message()) table_.advance_time(now);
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
        controller_({.subscribes = model.gateways.size() > 1,
                     .position_origin = PositionOrigin::kLive,
                     .idle_timeout_seconds = 30},
                    {}),
        outcomes_(model.scans.size(), '.') {
    const std::vector<Message> frames = make_detector_messages(model);
    const std::vector<Message> positions = make_position_messages(model);
    for (uint64_t id = 0; const ModelGateway& gateway : model.gateways) {
      frame_spools_.emplace_back(++id, SpoolContent::kFrames, frames, gateway);
      position_spools_.emplace_back(++id, SpoolContent::kPositions, positions, gateway);
    }
    for (size_t index = 0; index < outcomes_.size(); ++index) {
      if (find_last_arrival_time(frame_spools_, index)) outcomes_[index] = '?';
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
        std::ranges::move(controller_.handle_outcome(operation, run_operation(operation), kEpoch + time),
                          std::back_inserter(operations));
      }
    }
    return outcomes_;
  }

 private:
  bool is_finished() const {
    return record_.active_scan_names.empty() && std::ranges::all_of(frame_spools_, &ModelSpool::is_empty);
  }

  void publish_report(size_t index, double time) {
    const ModelGateway& gateway = model_.gateways[index];
    for (const ModelFault& fault : gateway.faults) {
      if (fault.kind != kLoss && fault.kind != kStall && fault.start_time <= time && time < fault.end_time)
        return;
    }
    const double now = kEpoch + time + gateway.clock_error;
    GatewayReport& report = reports_[index];
    ++report.revision;
    report.is_capturing = true;
    report.answered_query_number = record_.query_number;
    // Positions upload faster than frames.
    report.frames = frame_spools_[index].forward_parts(record_.routes, now, 2, streams_);
    report.positions = position_spools_[index].forward_parts(record_.routes, now, SIZE_MAX, streams_);
  }

  Outcome run_operation(const Operation& operation) {
    const ScanStatus& scan = operation.scan;
    Outcome outcome{.job_id = {1}, .result = {.is_delivered = true}};
    if (operation.step == Step::kSaveRecord) record_ = operation.record;
    if (operation.step == Step::kSealFrames)
      outcome.frame_count = scan.frame_count + streams_[scan.get_stream_name()].size();
    if (operation.step == Step::kStorePositions) {
      outcome.has_positions = true;
      record_outcome(scan, check_positions(scan));
    }
    if (operation.step == Step::kSaveStatus) {
      (statuses_[scan.name] = scan).is_sealed = scan.seal_time > 0;
      if (scan.is_paired && scan.position_stream_names.empty()) record_outcome(scan, 'E');
    }
    for (uint32_t generation = 1; operation.step == Step::kLoadSeries; ++generation) {
      const auto status = statuses_.find(make_scan_name("", scan.series, generation));
      if (status == statuses_.end()) break;
      outcome.scans.push_back(status->second);
    }
    return outcome;
  }

  void record_outcome(const ScanStatus& scan, char outcome) {
    char& recorded = outcomes_[scan.series.number];
    if (outcome == 'W' || (recorded != 'W' && recorded != 'w' && recorded != 'U')) recorded = outcome;
  }

  /// Of the scan's last frame or sample in the first spool that has one, without that gateway's clock error.
  std::optional<double> find_last_arrival_time(std::span<const ModelSpool> spools, size_t scan_index) const {
    std::optional<double> time;
    for (size_t index = 0; index < spools.size() && !time; ++index) {
      for (const Message& message : spools[index].get_messages()) {
        if (message.scan_index == scan_index && message.summary.kind == Kind::kData)
          time = message.summary.arrival_time - model_.gateways[index].clock_error;
      }
    }
    return time;
  }

  bool is_undecidable(size_t scan_index, size_t other_index) const {
    const double tolerance = 1 + model_.scans[scan_index].duration / kModelFrameCount;
    return !model_.sends_series_id && !find_last_arrival_time(position_spools_, scan_index) &&
           !find_last_arrival_time(frame_spools_, other_index) &&
           std::abs(find_last_arrival_time(position_spools_, other_index).value() -
                    find_last_arrival_time(frame_spools_, scan_index).value()) <= tolerance;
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
      return !scan.pairing_warning.empty() ? 'w' : is_undecidable(scan_index, source_index) ? 'U' : 'W';
    }
    if (scan_indices_by_frame.size() < model_.scans[scan_index].trigger_count) return '~';
    return scan.pairing_warning.empty() ? '+' : '!';
  }

  const BeamlineModel& model_;
  Controller controller_;
  std::vector<ModelSpool> frame_spools_;
  std::vector<ModelSpool> position_spools_;
  GatewayReports reports_;
  ControllerRecord record_;
  std::map<std::string, ScanStatus> statuses_;
  std::map<std::string, std::vector<const Message*>> streams_;
  std::string outcomes_;
};

}  // namespace

std::string run_beamline_model(const BeamlineModel& model) { return Simulation(model).run_scans(); }

}  // namespace lockstep::ptycho
