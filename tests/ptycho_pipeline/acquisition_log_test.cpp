#include <gtest/gtest.h>

#include <random>

#include "ptycho_pipeline/beamline_model.h"

namespace lockstep::ptycho {
namespace {

using enum ModelFaultKind;

/// The first scan starts at 10 s.
BeamlineModel make_regular_model(uint32_t scan_count, double duration, double period) {
  BeamlineModel model;
  for (uint32_t index = 0; index < scan_count; ++index)
    model.scans.push_back({10 + index * period, duration});
  return model;
}

TEST(AcquisitionLogTest, PairsBackToBackScans) {
  for (const double duration : {0.02, 0.7, 1.2, 3.0, 20.0}) {
    for (const double gap : {0.01, 0.3, 0.95, 1.1, 2.0, 8.0}) {
      if (duration + gap < 1.3) continue;
      for (const uint32_t batch_size : {1U, 7U, kModelFrameCount}) {
        BeamlineModel model = make_regular_model(6, duration, duration + gap);
        model.batch_size = batch_size;
        model.receiver_clock_error = 0.2;
        EXPECT_EQ(run_beamline_model(model), "++++++") << duration << ' ' << gap << ' ' << batch_size;
      }
    }
  }
}

TEST(AcquisitionLogTest, AbsentExtraAndCancelledScansDoNotAffectTheOthers) {
  BeamlineModel model = make_regular_model(7, 4, 5);
  model.scans[1].has_acquisition = false;
  model.scans[2].has_series = false;
  model.scans[4].trigger_count = 25;
  EXPECT_EQ(run_beamline_model(model), "+E.++++");
}

TEST(AcquisitionLogTest, SeriesWithoutPositionsDoesNotGetThoseOfTheNext) {
  BeamlineModel model = make_regular_model(4, 0.02, 2);
  model.scans[1].has_acquisition = false;
  // The third acquisition could also be the second, delayed by 2 s.
  EXPECT_EQ(run_beamline_model(model), "EEEE");
  model.sends_series_id = true;
  EXPECT_EQ(run_beamline_model(model), "+E++");
}

TEST(AcquisitionLogTest, SeriesFromABacklogNeedsASeriesId) {
  BeamlineModel model = make_regular_model(5, 4, 6);
  model.detector_faults = {{kPause, 15, 26.1}};
  model.scans[1].has_acquisition = false;
  model.scans[2].has_series = false;
  EXPECT_EQ(run_beamline_model(model), "+E.++");
  model.scans = make_regular_model(5, 4, 6).scans;
  model.sends_series_id = true;
  EXPECT_EQ(run_beamline_model(model), "+++++");
}

TEST(AcquisitionLogTest, SeriesSurvivesAnInterruptionWithinIt) {
  for (const ModelFaultKind kind : {kLoss, kStall, kPause, kRestart}) {
    BeamlineModel model = make_regular_model(2, 10, 12);
    model.detector_faults = {{kind, 13, 17}};
    EXPECT_EQ(run_beamline_model(model), "++");
    model.position_faults = model.detector_faults;
    EXPECT_EQ(run_beamline_model(model), kind == kLoss || kind == kRestart ? "~+" : "++");
  }
}

TEST(AcquisitionLogTest, DoesNotJoinTheHeadOfOneAcquisitionWithTheTailOfTheNext) {
  BeamlineModel model = make_regular_model(3, 4, 6);
  model.position_faults = {{kLoss, 12.05, 18.05}};
  EXPECT_EQ(run_beamline_model(model), "EE+");
}

TEST(AcquisitionLogTest, RefusesAnAcquisitionThatMissedATrigger) {
  BeamlineModel model = make_regular_model(3, 4, 6);
  model.scans[1].missed_trigger_count = 1;
  EXPECT_EQ(run_beamline_model(model), "+E+");
}

TEST(AcquisitionLogTest, ClockErrorOrLatencyOfOnePeriodDoesNotShiftThePairs) {
  for (const double duration : {0.02, 3.0}) {
    BeamlineModel model = make_regular_model(5, duration, 4);
    for (const double clock_error : {-4, 4}) {
      model.receiver_clock_error = clock_error;
      EXPECT_EQ(run_beamline_model(model), clock_error < 0 ? "EEEEE" : "+++++");
    }
    model.receiver_clock_error = 0;
    model.position_latency = 4;
    EXPECT_EQ(run_beamline_model(model), "EEEEE");
  }
}

TEST(AcquisitionLogTest, FirstScanWaitsForLatePositionsWithASeriesId) {
  BeamlineModel model = make_regular_model(1, 2, 4);
  model.sends_series_id = true;
  model.position_latency = 20;
  EXPECT_EQ(run_beamline_model(model), "+");
}

class ModelGenerator {
 public:
  explicit ModelGenerator(uint32_t seed) : generator_(seed) {}

  BeamlineModel generate_model() {
    const double duration = draw_value({0.02, 0.5, 1.5, 3.0, 8.0});
    const double period = duration + draw_value({0.1, 0.6, 1.5, 2.5, 4.0, 7.0});
    BeamlineModel model = make_regular_model(10, duration, period);
    model.batch_size = draw_value({1U, 4U, 7U, kModelFrameCount});
    model.sends_series_id = draw_boolean(0.2);
    model.position_latency = draw_number(0.3);
    if (draw_boolean(0.2)) model.receiver_clock_error = draw_value({-period, period, draw_number(6) - 3});
    for (ModelScan& scan : model.scans) {
      scan.has_series = !draw_boolean(0.07);
      scan.has_acquisition = !draw_boolean(0.07);
      if (draw_boolean(0.07)) scan.trigger_count = draw_value({1U, 12U, 20U, 39U});
    }
    for (uint32_t count = draw_value({0, 1, 2, 3}); count > 0; --count) {
      const double start_time = 10 + draw_number(10 * period);
      const ModelFault fault{
          draw_value({kLoss, kStall, kPause, kRestart}), start_time,
          start_time + std::min(9.0, draw_value({period, draw_number(1), draw_number(9)}))};
      const int target = draw_value({1, 2, 3});
      if (target != 1) model.detector_faults.push_back(fault);
      if (target != 2) model.position_faults.push_back(fault);
    }
    return model;
  }

 private:
  double draw_number(double maximum) { return std::uniform_real_distribution<>(0, maximum)(generator_); }
  bool draw_boolean(double probability) { return draw_number(1) < probability; }
  template <typename Value>
  Value draw_value(std::initializer_list<Value> values) {
    return std::data(values)[generator_() % values.size()];
  }

  std::mt19937 generator_;
};

// LOCKSTEP_SEED_COUNT selects a longer run.
TEST(AcquisitionLogTest, EverySeriesGetsItsOwnPositionsOrAnError) {
  const char* seed_count = std::getenv("LOCKSTEP_SEED_COUNT");
  std::map<char, int> outcome_counts;
  for (uint32_t seed = 0; seed < (seed_count == nullptr ? 3000 : std::stoul(seed_count)); ++seed) {
    const std::string outcomes = run_beamline_model(ModelGenerator(seed).generate_model());
    EXPECT_EQ(outcomes.find_first_of("W?"), std::string::npos) << "seed " << seed << ": " << outcomes;
    for (const char outcome : outcomes) ++outcome_counts[outcome];
  }
  for (const auto& [outcome, count] : outcome_counts) std::cout << outcome << ' ' << count << '\n';
  EXPECT_LT(outcome_counts['U'], outcome_counts['+'] / 5000);
  EXPECT_GT(outcome_counts['+'], outcome_counts['E']);
}

}  // namespace
}  // namespace lockstep::ptycho
