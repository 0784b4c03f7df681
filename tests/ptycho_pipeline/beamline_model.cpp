#include "ptycho_pipeline/beamline_model.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "ptycho/positions/acquisition_log.h"

namespace lockstep::ptycho {
namespace {

constexpr double kEpoch = 1000;
constexpr double kTickSeconds = 0.04;
constexpr double kDrainSeconds = 0.5;
constexpr double kIdleTimeoutSeconds = 30;

/// Delivers the messages of one source to one reader.
class Connection {
 public:
  explicit Connection(const std::vector<ModelFault>& faults, double clock_error)
      : clock(kEpoch + clock_error), faults_(faults), clock_error_(clock_error) {}

  void send_message(double time, std::function<void(double)> handle_message) {
    if (!has_fault(ModelFaultKind::kLoss, time) && !has_fault(ModelFaultKind::kRestart, time)) {
      messages_.emplace_back(time, std::move(handle_message));
    }
  }

  void read_messages(double time) {
    const double now = kEpoch + time + clock_error_;
    if (has_fault(ModelFaultKind::kRestart, time)) clock = ArrivalClock(0);
    if (!is_running(time)) return;
    const auto has_message = [&] {
      return !messages_.empty() && messages_.front().first <= time &&
             !has_fault(ModelFaultKind::kStall, time);
    };
    if (has_message()) {
      clock.record_message(now);
    } else {
      clock.record_timeout(now);
    }
    for (; has_message(); messages_.pop_front()) messages_.front().second(now);
  }

  bool has_fault(ModelFaultKind kind, double time) const {
    return std::ranges::any_of(faults_, [&](const ModelFault& fault) {
      return fault.kind == kind && fault.start_time <= time && time < fault.end_time;
    });
  }
  bool is_running(double time) const {
    return !has_fault(ModelFaultKind::kPause, time) && !has_fault(ModelFaultKind::kRestart, time);
  }
  bool is_empty() const { return messages_.empty(); }

  ArrivalClock clock;

 private:
  const std::vector<ModelFault>& faults_;
  const double clock_error_;
  std::deque<std::pair<double, std::function<void(double)>>> messages_;
};

/// The translation of each frame is (scan index, frame index).
char check_claim(const PositionClaim& claim, size_t scan_index, uint32_t trigger_count) {
  if (!claim.status.ok()) return 'E';
  uint32_t known_count = 0;
  for (size_t index = 0; index < claim.translations.size(); ++index) {
    if (std::isnan(claim.translations[index].x)) continue;
    if (claim.translations[index] != Translation{static_cast<double>(scan_index), static_cast<double>(index)})
      return 'W';
    ++known_count;
  }
  return known_count == trigger_count ? '+' : '~';
}

class Simulation {
 public:
  explicit Simulation(const BeamlineModel& model)
      : model_(model),
        detector_(model.detector_faults, model.receiver_clock_error),
        source_(model.position_faults, 0),
        series_(model.scans.size()),
        outcomes_(model.scans.size(), '.') {
    uint64_t number = 0;
    for (size_t index = 0; index < model.scans.size(); ++index) {
      if (model.scans[index].has_series) send_series(index, ++number);
      if (model.scans[index].has_acquisition) send_acquisition(index);
    }
  }

  std::string run_scans() {
    const double timeout = model_.scans.back().start_time + 300;
    for (uint32_t tick = 0; tick * kTickSeconds < timeout; ++tick) {
      time_ = tick * kTickSeconds;
      detector_.read_messages(time_);
      if (source_.has_fault(ModelFaultKind::kRestart, time_)) log_.reset();
      if (!log_ && source_.is_running(time_)) restore_log();
      source_.read_messages(time_);
      if (tick % 5 != 0) continue;
      for (size_t index = 0; index < series_.size(); ++index) {
        if (outcomes_[index] == '?') update_series(index);
      }
      if (detector_.is_empty() && outcomes_.find('?') == std::string::npos) break;
    }
    return outcomes_;
  }

 private:
  struct Series {
    LiveSeries stored;
    SeriesTiming received;
    SeriesTiming reported;
    double report_time = 0;
    double end_time = HUGE_VAL;
    double last_position_time = 0;
  };

  void send_series(size_t index, uint64_t number) {
    const ModelScan& scan = model_.scans[index];
    Series& series = series_[index];
    series.stored.number = number;
    double time = scan.start_time;
    detector_.send_message(time, [this, index](double) {
      for (size_t earlier = 0; earlier < index; ++earlier) {
        series_[earlier].end_time = std::min(series_[earlier].end_time, time_ + kDrainSeconds);
      }
    });
    for (uint32_t frame = 0; frame < scan.trigger_count; ++frame) {
      time = scan.start_time + scan.duration * frame / kModelFrameCount;
      detector_.send_message(time, [this, index, frame, &series](double now) {
        outcomes_[index] = '?';
        series.received.add_frame(frame, detector_.clock, now);
        series.end_time = time_ + kIdleTimeoutSeconds;
      });
    }
    detector_.send_message(time, [this, &series](double) { series.end_time = time_ + kDrainSeconds; });
  }

  void send_acquisition(size_t index) {
    const ModelScan& scan = model_.scans[index];
    const auto send_event = [&](uint32_t frame, const PositionEvent& event) {
      const double time =
          scan.start_time + scan.duration * frame / kModelFrameCount + model_.position_latency;
      source_.send_message(time, [this, index, event](double now) {
        if (event.kind == PositionEventKind::kData) series_[index].last_position_time = now;
        const TimeRange range = source_.clock.record_message(now);
        if (const auto id = log_->add_event(event, range, {++last_id_}))
          streams_[*id].emplace_back(event, range);
      });
    };
    send_event(model_.batch_size == kModelFrameCount ? scan.trigger_count - 1 : 0,
               {PositionEventKind::kStart});
    PositionEvent event;
    if (model_.sends_series_id) event.series_number = series_[index].stored.number;
    for (uint32_t frame = scan.missed_trigger_count; frame < scan.trigger_count; ++frame) {
      event.translations.push_back({static_cast<double>(index), static_cast<double>(frame)});
      if (event.translations.size() < model_.batch_size && frame + 1 < scan.trigger_count) continue;
      send_event(frame, event);
      event.first_frame_index += std::exchange(event.translations, {}).size();
    }
    send_event(scan.trigger_count - 1, {PositionEventKind::kEnd});
  }

  void restore_log() {
    log_ = std::make_unique<AcquisitionLog>();
    for (const auto& [id, events] : streams_) {
      for (const auto& [event, time] : events) log_->add_event(event, time, id);
      log_->add_interruption();
    }
    for (size_t index = 0; index < series_.size(); ++index) {
      const LiveSeries& stored = series_[index].stored;
      if (stored.state != SeriesState::kOpen) log_->restore_series(std::to_string(index), stored);
    }
  }

  bool is_undecidable(const Series& series, const PositionClaim& claim) const {
    const double other_index = claim.translations.at(series.received.last_frame_index).x;
    if (model_.sends_series_id || std::isnan(other_index)) return false;
    const Series& other = series_[static_cast<size_t>(other_index)];
    return series.last_position_time == 0 && !other.received.has_frames() &&
           std::abs(other.last_position_time + model_.receiver_clock_error -
                    series.received.last_frame_time.latest) < kArrivalToleranceSeconds;
  }

  void update_series(size_t index) {
    Series& series = series_[index];
    const std::string name = std::to_string(index);
    const double now = kEpoch + time_;
    const bool is_drained = detector_.is_running(time_) && time_ > series.end_time;
    if (is_drained || (detector_.is_running(time_) && now - series.report_time > 1)) {
      series.reported = series.received;
      series.report_time = now;
    }
    if (!source_.is_running(time_)) return;
    if (series.stored.state == SeriesState::kOpen) {
      if (series.report_time == 0) return;
      log_->update_series(name, series.stored.number, 0, series.reported,
                          series.report_time + model_.receiver_clock_error, now);
      if (!is_drained) return;
      series.stored.timing = log_->end_series(name);
      series.stored.state = SeriesState::kEnded;
    }
    const auto claim =
        log_->claim_translations(name, kModelFrameCount, now - source_.clock.get_backlog_seconds());
    if (!claim) return;
    outcomes_[index] = check_claim(*claim, index, model_.scans[index].trigger_count);
    if (outcomes_[index] == 'W' && is_undecidable(series, *claim)) outcomes_[index] = 'U';
    series.stored.state = claim->status.ok() ? SeriesState::kPaired : SeriesState::kUnpaired;
    if (!claim->status.ok()) return;
    for (const AcquisitionId id : claim->acquisition_ids) streams_.erase(id);
  }

  const BeamlineModel& model_;
  Connection detector_;
  Connection source_;
  std::vector<Series> series_;
  std::string outcomes_;
  std::unique_ptr<AcquisitionLog> log_;
  std::map<AcquisitionId, std::vector<std::pair<PositionEvent, TimeRange>>> streams_;
  uint64_t last_id_ = 0;
  double time_ = 0;
};

}  // namespace

std::string run_beamline_model(const BeamlineModel& model) { return Simulation(model).run_scans(); }

}  // namespace lockstep::ptycho
