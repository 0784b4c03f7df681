#include "ptycho_pipeline/beamline_model.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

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

TEST(BeamlineModelTest, PairsEveryScanWithoutFaults) {
  for (const double duration : {0.02, 0.7, 1.2, 3.0, 20.0, 2.0 * kModelFrameCount}) {
    for (const double gap : {0.01, 0.3, 0.95, 1.1, 2.0, 8.0}) {
      for (const uint32_t batch_size : {1U, 7U, kModelFrameCount}) {
        for (const double latency : {0.1, -duration / kModelFrameCount}) {
          SCOPED_TRACE(testing::Message() << duration << ' ' << gap << ' ' << batch_size << ' ' << latency);
          BeamlineModel model = make_regular_model(6, duration, duration + gap);
          model.batch_size = batch_size;
          model.position_latency = latency;
          model.has_pandabox = true;
          model.sends_series_id = duration + gap < 1.3;  // Arrival times cannot separate such scans.
          EXPECT_EQ(run_beamline_model(model), "++++++");
          model.gateways.push_back({.clock_error = 0.2});
          EXPECT_EQ(run_beamline_model(model), "++++++");
        }
      }
    }
  }
}

TEST(BeamlineModelTest, PairsEveryLongScanOfAProgramWithoutFaults) {
  for (const double duration : {3.0, 20.0, 2.0 * kModelFrameCount}) {
    for (const double gap : {0.01, 0.3, 0.95, 1.1, 2.0, 8.0}) {
      for (const uint32_t batch_size : {1U, 7U}) {
        for (const double latency : {0.1, -duration / kModelFrameCount}) {
          SCOPED_TRACE(testing::Message() << duration << ' ' << gap << ' ' << batch_size << ' ' << latency);
          BeamlineModel model = make_regular_model(6, duration, duration + gap);
          model.batch_size = batch_size;
          model.position_latency = latency;
          EXPECT_EQ(run_beamline_model(model), "++++++");
          model.gateways.push_back({.clock_error = 0.2});
          EXPECT_EQ(run_beamline_model(model), "++++++");
        }
      }
    }
  }
}

TEST(BeamlineModelTest, PairsABacklogWhosePositionsUploadFirst) {
  for (const bool sends_series_id : {false, true}) {
    BeamlineModel model = make_regular_model(300, 2, 3);
    model.sends_series_id = sends_series_id;
    model.gateways[0].faults = {{kPartition, 5, 920}};
    EXPECT_EQ(run_beamline_model(model), std::string(300, '+'));
    model.gateways.push_back(model.gateways[0]);
    EXPECT_EQ(run_beamline_model(model), std::string(300, '+'));
  }
}

TEST(BeamlineModelTest, BacklogOfOneSubscriberDoesNotDisplaceNewPositions) {
  BeamlineModel model = make_regular_model(300, 2, 3);
  model.gateways.push_back({{{kPartition, 5, 800}, {kLoss, 798.5, 1000}}});
  EXPECT_EQ(run_beamline_model(model), std::string(300, '+'));
}

TEST(BeamlineModelTest, ScansAfterAnAbsentOrExtraAcquisitionGetTheirOwnPositions) {
  BeamlineModel model = make_regular_model(7, 4, 5);
  model.scans[1].has_acquisition = false;
  model.scans[2].has_series = false;
  model.scans[4].trigger_count = 25;
  EXPECT_EQ(run_beamline_model(model), "+E.++++");
}

TEST(BeamlineModelTest, SeriesSurvivesAnInterruptionWithinIt) {
  for (const ModelFaultKind kind : {kLoss, kStall, kPause, kRestart, kPartition}) {
    BeamlineModel model = make_regular_model(2, 10, 12);
    model.gateways[0].faults = {{kind, 13, 17, true, false}};
    EXPECT_EQ(run_beamline_model(model), "++");
    model.gateways[0].faults = {{kind, 13, 17}};
    EXPECT_EQ(run_beamline_model(model), kind == kLoss || kind == kRestart ? "~+" : "++");
  }
}

TEST(BeamlineModelTest, DoesNotJoinTheHeadOfOneAcquisitionWithTheTailOfTheNext) {
  BeamlineModel model = make_regular_model(3, 4, 6);
  model.gateways[0].faults = {{kLoss, 12.05, 18.05, false, true}};
  EXPECT_EQ(run_beamline_model(model), "EEE");
  model.scans.insert(model.scans.begin(), {4, 4});
  EXPECT_EQ(run_beamline_model(model), "+EEE");
}

TEST(BeamlineModelTest, RefusesAnAcquisitionThatMissedATrigger) {
  BeamlineModel model = make_regular_model(3, 4, 6);
  model.scans[1].missed_trigger_count = 1;
  EXPECT_EQ(run_beamline_model(model), "+E+");
}

TEST(BeamlineModelTest, ClockErrorOfOnePeriodIsHarmlessAndSuchALatencyFails) {
  for (const auto& [duration, has_pandabox] : {std::pair(0.02, true), {3.0, true}, {3.0, false}}) {
    BeamlineModel model = make_regular_model(5, duration, 4);
    model.has_pandabox = has_pandabox;
    for (const double clock_error : {-4, 4}) {
      model.gateways = {{}, {.clock_error = clock_error}};
      EXPECT_EQ(run_beamline_model(model), "+++++");
    }
    model.gateways.pop_back();
    model.position_latency = 4;
    EXPECT_EQ(run_beamline_model(model), "EEEEE");
  }
}

TEST(BeamlineModelTest, SourceThatIsAlwaysAScanLateFailsEveryScan) {
  for (const double duration : {0.02, 3.0, 20.0}) {
    for (const double gap : {1.5, 8.0, 200.0}) {
      for (const uint32_t batch_size : {1U, 7U, kModelFrameCount}) {
        BeamlineModel model = make_regular_model(5, duration, duration + gap);
        model.batch_size = batch_size;
        model.position_latency = duration + gap;
        for (const bool has_pandabox : {false, true}) {
          if (has_pandabox && gap > 60) continue;  // The pairing assumes that a PandABox is never so late.
          model.has_pandabox = has_pandabox;
          EXPECT_EQ(run_beamline_model(model), "EEEEE")
              << duration << ' ' << gap << ' ' << batch_size << ' ' << has_pandabox;
        }
      }
    }
  }
}

TEST(BeamlineModelTest, ScanOfAnotherLengthShowsThatTheSourceIsOnTime) {
  BeamlineModel model = make_regular_model(4, 4, 100);
  model.scans[0].has_acquisition = false;
  EXPECT_EQ(run_beamline_model(model), "EEEE");
  model.scans[2].trigger_count = 25;
  EXPECT_EQ(run_beamline_model(model), "EE++");
}

TEST(BeamlineModelTest, PositionsSentInAdvanceNeedASeriesId) {
  for (const double position_latency : {-5, -8}) {
    BeamlineModel model = make_regular_model(4, 4, 8);
    model.batch_size = kModelFrameCount;
    model.position_latency = position_latency;
    EXPECT_EQ(run_beamline_model(model), "EEEE");
    model.sends_series_id = true;
    EXPECT_EQ(run_beamline_model(model), "++++");
  }
}

TEST(BeamlineModelTest, PandaboxThatMayBeLateIsRefusedUntilAPause) {
  BeamlineModel model = make_regular_model(60, 4, 6);
  model.has_pandabox = true;
  model.scans[1].has_acquisition = false;
  model.scans.back().start_time += 60;
  EXPECT_EQ(run_beamline_model(model), "+E" + std::string(57, 'E') + "+");
}

TEST(BeamlineModelTest, ProgramThatMayBeLateIsRefusedAfterAnyPause) {
  BeamlineModel model = make_regular_model(45, 4, 6);
  model.scans[1].has_acquisition = false;
  for (size_t index = 3; index < 45; ++index) model.scans[index].start_time += 100;
  model.scans.back().start_time += 100;
  EXPECT_EQ(run_beamline_model(model), "+E" + std::string(43, 'E'));
}

TEST(BeamlineModelTest, SourceThatFallsAScanBehindFailsTheScansUntilItCatchesUp) {
  BeamlineModel model = make_regular_model(20, 4, 6);
  model.scans[1].has_acquisition = false;
  model.scans[17].has_series = false;
  EXPECT_EQ(run_beamline_model(model), "+" + std::string(16, 'E') + ".++");
}

TEST(BeamlineModelTest, UnpairedNextScanDoesNotAffectAShortOne) {
  for (const double duration : {0.5, 4.0}) {
    for (const ModelScan next : {ModelScan{20, duration, false}, ModelScan{20, duration, true, false},
                                 ModelScan{20, duration, true, true, 8, 1}}) {
      const BeamlineModel model{.scans = {{10, duration}, next}, .batch_size = 1, .has_pandabox = true};
      EXPECT_EQ(run_beamline_model(model).front(), '+') << duration << ' ' << next.trigger_count;
    }
  }
}

TEST(BeamlineModelTest, LatePositionsGiveANewVersion) {
  for (const double cut_time : {14.6, 16.0}) {
    BeamlineModel model = make_regular_model(1, 4, 0);
    model.sends_series_id = true;
    model.position_latency = 4.5;
    model.gateways[0].faults = {{kPartition, cut_time, 80}};
    EXPECT_EQ(run_beamline_model(model), "+") << cut_time;
  }
}

TEST(BeamlineModelTest, UsesThePushedPositionsOfAGatewayThatWasCutOffForManyScans) {
  // The controller defers the provisional scans beyond 300.
  for (const auto& [scan_count, batch_size] : {std::pair(10, 4), {60, 4}, {320, 6}}) {
    for (const bool has_standby : {false, true}) {
      BeamlineModel model = make_regular_model(scan_count, 2, 3);
      model.batch_size = batch_size;
      model.sends_series_id = model.pushes_positions = true;
      model.has_standby = has_standby;
      model.gateways = {{{{kPartition, 15.5, 3.0 * scan_count + 0.5}}}, {}};
      EXPECT_EQ(run_beamline_model(model), std::string(scan_count, '+')) << batch_size << ' ' << has_standby;
    }
  }
}

TEST(BeamlineModelTest, UsesThePushedPositionsOfAGatewayWhoseReportHasExpired) {
  // The first scans precede the expiry after an hour, and the others follow it.
  for (const auto& [scan_count, batch_size] : {std::pair(12, 4), {12, 6}}) {
    for (const bool has_standby : {false, true}) {
      BeamlineModel model = make_regular_model(scan_count, 2, 3);
      for (ModelScan& scan : std::span(model.scans).subspan(6)) scan.start_time += 3700;
      model.batch_size = batch_size;
      model.sends_series_id = model.pushes_positions = true;
      model.has_standby = has_standby;
      model.gateways = {{{{kPartition, 15.5, model.scans.back().start_time + 100}}}, {}};
      EXPECT_EQ(run_beamline_model(model), std::string(scan_count, '+')) << batch_size << ' ' << has_standby;
    }
  }
}

// Open bug: journal/bugs/pipeline/late-positions-after-long-cut.md.
TEST(BeamlineModelTest, UsesThePushedPositionsOfABacklogBeyondTheActiveScanLimit) {
  constexpr size_t kScanCount = 250;
  BeamlineModel model = make_regular_model(kScanCount, 0.1, 0.2);
  model.batch_size = 6;
  model.sends_series_id = model.pushes_positions = true;
  model.gateways = {{{{kPartition, 15.5, model.scans.back().start_time + 1}}}, {}};
  EXPECT_EQ(run_beamline_model(model), std::string(kScanCount, '+'));
  model.active_scan_limit = 100;  // The default limit needs 1,000 scans, and 35 s.
  const bool has_all_positions = run_beamline_model(model) == std::string(kScanCount, '+');
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_all_positions), "has_all_positions");
}

TEST(BeamlineModelTest, ScanKeepsItsPositionsThroughAPauseBeyondTheIdleTimeout) {
  for (const bool sends_series_id : {false, true}) {
    BeamlineModel model = make_regular_model(1, 8, 0);
    model.sends_series_id = sends_series_id;
    model.gateways[0].faults = {{kStall, 14, 100}};
    EXPECT_EQ(run_beamline_model(model), "+") << sends_series_id;
  }
}

class ModelGenerator {
 public:
  explicit ModelGenerator(uint32_t seed) : generator_(seed) {}

  BeamlineModel generate_model(double maximum_clock_error = 5) {
    const double duration = draw_value({0.02, 0.5, 1.5, 3.0, 8.0});
    const double period = duration + draw_value({0.1, 0.6, 1.5, 2.5, 4.0, 7.0});
    BeamlineModel model = make_regular_model(10, duration, period);
    model.batch_size = draw_value({1U, 4U, 7U, kModelFrameCount});
    model.sends_series_id = draw_boolean(0.2);
    model.position_latency = draw_number(0.3) - draw_value({0.0, duration / kModelFrameCount});
    if (draw_boolean(0.2)) {
      const double shift = std::min(period, maximum_clock_error);
      model.gateways.push_back({.clock_error = draw_value({0.0, -shift, shift, draw_number(6) - 3})});
    }
    for (ModelScan& scan : model.scans) {
      scan.has_series = !draw_boolean(0.07);
      scan.has_acquisition = !draw_boolean(0.07);
      if (draw_boolean(0.07)) scan.trigger_count = draw_value({1U, 12U, 20U, 39U});
    }
    for (uint32_t count = draw_value({0U, 1U, 2U, 3U}); count > 0; --count) {
      const double start_time = 10 + draw_number(10 * period);
      const double end_time =
          start_time + std::min(9.0, draw_value({period, draw_number(1), draw_number(9)}));
      const ModelFaultKind kind = draw_value({kLoss, kStall, kPause, kRestart, kPartition});
      const int target = draw_value({1, 2, 3});
      model.gateways[generator_() % model.gateways.size()].faults.push_back(
          {kind, start_time, end_time, target != 1, target != 2});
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

testing::Message describe_model(const BeamlineModel& model) {
  testing::Message text;
  text << std::setprecision(4) << "duration " << model.scans[0].duration << ", batch_size "
       << model.batch_size << ", position_latency " << model.position_latency << ", sends_series_id "
       << model.sends_series_id << ", has_standby " << model.has_standby << "\nscans:";
  for (const ModelScan& scan : model.scans) {
    text << ' ' << scan.start_time << (scan.has_series ? "" : "(no series)")
         << (scan.has_acquisition ? "" : "(no acquisition)");
    if (scan.trigger_count < kModelFrameCount) text << '(' << scan.trigger_count << " triggers)";
  }
  for (const ModelGateway& gateway : model.gateways) {
    text << "\nclock_error " << gateway.clock_error;
    for (const ModelFault& fault : gateway.faults) {
      text << ", fault " << static_cast<int>(fault.kind) << ' ' << fault.start_time << " to "
           << fault.end_time << (fault.affects_frames ? " frames" : "")
           << (fault.affects_positions ? " positions" : "");
    }
  }
  return text;
}

uint32_t read_environment_number(const char* name, uint32_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : static_cast<uint32_t>(std::stoul(text));
}

/// A model with one gateway also runs with a standby.
void check_seed(uint32_t seed, bool has_pandabox, std::map<char, int>& counts) {
  std::vector<BeamlineModel> models{ModelGenerator(seed).generate_model()};
  models[0].has_pandabox = !models[0].sends_series_id && has_pandabox;
  if (models[0].gateways.size() == 1 && !models[0].gateways[0].faults.empty()) {
    models.push_back(models[0]);
    models[1].has_standby = true;
    models[1].gateways.push_back({.clock_error = std::array{0.0, 0.0, -3.0, 3.0}[seed % 4]});
  }
  for (const BeamlineModel& model : models) {
    const std::string outcomes = run_beamline_model(model);
    EXPECT_EQ(outcomes.find_first_of("W?"), std::string::npos)
        << "seed " << seed << ": " << outcomes << ", " << describe_model(model);
    for (const char outcome : outcomes) ++counts[outcome];
  }
}

TEST(BeamlineModelTest, NoSeriesGetsOtherPositionsUnderRareCombinationsOfFaults) {
  std::map<char, int> counts;
  for (const uint32_t seed : {8309,   11461,  13849,  19012, 22765,  27845,   36152,   37929,  39924,  49881,
                              50239,  71957,  78607,  92129, 42629,  46219,   80542,   203136, 222282, 274708,
                              400564, 428055, 479205, 27933, 28153,  28177,   31971,   32067,  53918,  56726,
                              65585,  71860,  76112,  77509, 109571, 1001469, 1137745, 119321, 7003192}) {
    check_seed(seed, /*has_pandabox=*/false, counts);
    // LossAndRestartGiveNoShortSeriesOtherPositions has the omitted case.
    if (seed != 222282) check_seed(seed, /*has_pandabox=*/true, counts);
  }
  EXPECT_EQ(counts['U'], 0);
}

TEST(BeamlineModelTest, ClockErrorOfALongPeriodGivesNoSeriesOtherPositions) {
  std::vector<uint32_t> failed_seeds;
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    BeamlineModel model = ModelGenerator(seed).generate_model(/*maximum_clock_error=*/15);
    if (std::abs(model.gateways.back().clock_error) <= 5) continue;
    for (const bool has_pandabox : {false, true}) {
      model.has_pandabox = has_pandabox;
      if (run_beamline_model(model).find_first_of("WU?") != std::string::npos) failed_seeds.push_back(seed);
    }
  }
  EXPECT_EQ(failed_seeds, std::vector<uint32_t>());
}

BeamlineModel generate_model_with_standby(uint32_t seed) {
  BeamlineModel model = ModelGenerator(seed).generate_model();
  model.has_standby = model.has_pandabox = true;
  model.gateways.emplace_back();
  return model;
}

TEST(BeamlineModelTest, RefusesAnEarlierAcquisitionIfOnlyTheStandbyHasTheRightOne) {
  for (const uint32_t seed : {619753, 689516}) {
    const BeamlineModel model = generate_model_with_standby(seed);
    EXPECT_EQ(run_beamline_model(model).at(1), 'E') << describe_model(model);
  }
}

TEST(BeamlineModelTest, ClockErrorDoesNotHideAnUnpairedAcquisition) {
  BeamlineModel model = ModelGenerator(620140).generate_model();
  model.has_pandabox = true;
  const std::string outcomes = run_beamline_model(model);
  EXPECT_EQ(outcomes.substr(0, 5), "++EE.");
  EXPECT_EQ(outcomes.find_first_of("WU?"), std::string::npos) << outcomes;
}

TEST(BeamlineModelTest, RefusesADelayedCopyIfTheStandbyHasTheSeriesWithoutSamples) {
  const std::string outcomes = run_beamline_model(generate_model_with_standby(640261));
  EXPECT_EQ(outcomes.at(2), 'E');
  EXPECT_EQ(outcomes.find_first_of("WU?"), std::string::npos)
      << outcomes << describe_model(generate_model_with_standby(640261));
}

TEST(BeamlineModelTest, MessagesOfAnotherGatewayOrOfALaterTimeRefuteAPairing) {
  for (const uint32_t seed : {405905, 423133}) {
    BeamlineModel model = generate_model_with_standby(seed);
    EXPECT_EQ(run_beamline_model(model).find_first_of("WU?"), std::string::npos) << describe_model(model);
    model.sends_series_id = true;
    EXPECT_EQ(run_beamline_model(model).find_first_not_of("+E"), std::string::npos) << seed;
  }
}

// Known issue: with a PandABox, these messages equal those of one correct, short scan.
TEST(BeamlineModelTest, DelayedAcquisitionDoesNotReplaceAnAbsentOne) {
  BeamlineModel model = make_regular_model(2, 4, 6);
  model.batch_size = kModelFrameCount;
  model.scans[0].has_series = model.scans[1].has_acquisition = false;
  model.gateways[0].faults = {{kStall, 13, 20, false, true}};
  EXPECT_EQ(run_beamline_model(model), ".E");
  model.has_pandabox = true;
  for (ModelScan& scan : model.scans)
    scan = {scan.start_time + 3.5, 0.5, scan.has_series, scan.has_acquisition};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_beamline_model(model), ".E"), ".U");
}

// Known issue: scans of 0.02 s with a PandABox, a loss or a pause, and a gateway restart.
TEST(BeamlineModelTest, LossAndRestartGiveNoShortSeriesOtherPositions) {
  std::map<char, int> counts;
  EXPECT_NONFATAL_FAILURE(check_seed(9000277, /*has_pandabox=*/true, counts), "+..WE");
  EXPECT_NONFATAL_FAILURE(check_seed(222282, /*has_pandabox=*/true, counts), "EEEEEEEEEW");
}

// Known issue: each of these correct scans has the messages of one with wrong positions.
TEST(BeamlineModelTest, AmbiguousButCorrectScansSucceed) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_beamline_model(make_regular_model(3, 0.5, 0.9)), "+++"), "EEE");
  BeamlineModel model = make_regular_model(1, 4, 0);
  model.batch_size = kModelFrameCount;
  model.position_latency = -4.1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_beamline_model(model), "+"), "\"E\"");
}

// LOCKSTEP_FIRST_SEED and LOCKSTEP_SEED_COUNT select a longer run.
TEST(BeamlineModelTest, NoSeriesGetsOtherPositions) {
  const uint32_t first_seed = read_environment_number("LOCKSTEP_FIRST_SEED", 0);
  std::map<char, int> counts;
  for (uint32_t index = 0; index < read_environment_number("LOCKSTEP_SEED_COUNT", 3000); ++index)
    check_seed(first_seed + index, /*has_pandabox=*/(first_seed + index) % 3 > 0, counts);
  for (const auto& [outcome, count] : counts) std::cout << outcome << ' ' << count << '\n';
  const int correct_count = counts['+'];
  EXPECT_LT(counts['U'], correct_count / 5000);
  EXPECT_GT(correct_count, counts['E']);
}

}  // namespace
}  // namespace lockstep::ptycho
