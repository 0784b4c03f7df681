#include <numeric>

#include "ptycho/simulation/image_error.h"
#include "ptycho/solver/model/propagation.h"
#include "ptycho_solver/support/standalone_gang.h"
#include "ptycho_solver/support/synthetic_scan.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SyntheticScanTest : public testing::Test {
 protected:
  SolverResult reconstruct_scan(const std::vector<uint32_t>& placement = {1}) {
    const uint32_t rank_count = std::reduce(placement.begin(), placement.end());
    stage_.inputs = scan_.make_inputs(gives_probe_, rank_count);
    stage_.parameters = encode_solver_parameters(parameters_);
    const Status status = run_thread_gang(
        placement, [&](Communicator& communicator) { return run_standalone_solver(stage_, communicator); });
    EXPECT_TRUE(status.ok()) << status.message();
    return read_standalone_result(stage_, rank_count, 0).value();
  }

  double get_image_error(const SolverResult& result) const {
    return compute_image_error(scan_.object, result).value();
  }

  void mirror_columns() {
    for (Position& position : scan_.positions) position.column = -position.column;
  }

  void scale_positions(double factor) {
    for (Position& position : scan_.positions) position = {factor * position.row, factor * position.column};
  }

  void expect_same_result_on_other_nodes(uint64_t restored_round, const SolverResult& expected,
                                         const std::vector<uint32_t>& placement = {1, 2, 1}) {
    stage_.restored_round = restored_round;
    parameters_.checkpoint_interval = 0;
    const SolverResult result = reconstruct_scan(placement);
    const auto get_fields = [](const SolverResult& value) {
      return std::tie(value.object, value.probe, value.positions, value.error_history, value.model,
                      value.warnings);
    };
    EXPECT_TRUE(get_fields(result) == get_fields(expected)) << "restored_round " << restored_round;
  }

  TemporaryDirectory directory_;
  StandaloneStage stage_{.directory = directory_.path()};
  SyntheticScan scan_ = make_synthetic_scan({});
  SolverParameters parameters_{.round_count = 150, .checkpoint_interval = 0};
  bool gives_probe_ = false;
};

struct ScanKind {
  std::string name;
  SyntheticScanOptions options;
  PositionMode expected_position_mode = PositionMode::kWhole;
  double maximum_image_error = 0.05;

  friend std::ostream& operator<<(std::ostream& stream, const ScanKind& kind) { return stream << kind.name; }
};

class ModelSelectionTest : public SyntheticScanTest, public testing::WithParamInterface<ScanKind> {};

INSTANTIATE_TEST_SUITE_P(
    Scans, ModelSelectionTest,
    testing::Values(
        ScanKind{"DownstreamOnARaster"}, ScanKind{"UpstreamOnARaster", {.normalized_defocus = -30}},
        ScanKind{"StrongObjectInFocus",
                 {.pupil_radius = 0.13, .normalized_defocus = 0, .step = 2.4, .exponent = {-0.6, -1.6}},
                 PositionMode::kSubpixel},
        // The image error includes the corners that the spiral does not reach.
        ScanKind{"MirrorsOnASpiral",
                 {.pupil = Pupil::kRectangle, .is_spiral = true},
                 PositionMode::kSubpixel,
                 0.1},
        ScanKind{"WeakPhaseObject", {.exponent = {0, -0.15}}, PositionMode::kWhole, 0.015},
        ScanKind{"LowDose",
                 {.pupil = Pupil::kGaussian, .normalized_defocus = -35, .photon_count = 5000},
                 PositionMode::kWhole,
                 0.15},
        ScanKind{"PartialCoherence", {.source_shift = 1.3}},
        ScanKind{"InexactPositions", {.position_error = 0.7}, PositionMode::kRefined},
        ScanKind{"MostlyEmptyObject", {.side_frame_count = 36, .filled_fraction = 0.35}}),
    testing::PrintToStringParamName());

TEST_P(ModelSelectionTest, RecoversTheObjectWithoutOptions) {
  scan_ = make_synthetic_scan(GetParam().options);
  const SolverResult result = reconstruct_scan();
  EXPECT_LT(get_image_error(result), GetParam().maximum_image_error);
  EXPECT_EQ(result.model->position_mode, GetParam().expected_position_mode);
  EXPECT_EQ(result.probe.mode_count > 1, GetParam().options.source_shift > 0);
  EXPECT_EQ(classify_phase_sign(result.model->absorption_correlation),
            GetParam().options.exponent.real() < 0 ? PhaseSign::kConfirmed : PhaseSign::kUndetermined);
  if (GetParam().options.source_shift == 0) {
    EXPECT_NEAR(result.error / result.model->noise_floor, 1, 0.5);
  }
  EXPECT_THAT(result.warnings, IsEmpty());
}

TEST_F(SyntheticScanTest, KeepsTheOptionsThatTheUserGave) {
  parameters_ = {.round_count = 30,
                 .probe_mode_count = 4,
                 .position_mode = PositionMode::kSubpixel,
                 .normalized_defocus = 23};
  const SolverResult result = reconstruct_scan();
  EXPECT_EQ(result.probe.mode_count, 4);
  EXPECT_EQ(result.model->position_mode, PositionMode::kSubpixel);
  EXPECT_EQ(result.model->normalized_defocus, 23);
}

TEST_F(SyntheticScanTest, SelectsTheSameModelForEveryRankCountAndRestoresIt) {
  scan_ = make_synthetic_scan({.side_frame_count = 19, .position_error = 0.5});
  parameters_ = {.round_count = 30, .checkpoint_interval = 25};
  const SolverResult expected = reconstruct_scan({3});
  for (const uint64_t restored_round : {0, 25}) expect_same_result_on_other_nodes(restored_round, expected);
}

TEST_F(SyntheticScanTest, SelectsTheSameModelIfSomeNodesRunNoTrial) {
  parameters_ = {.round_count = 10,
                 .checkpoint_interval = 0,
                 .probe_mode_count = 1,
                 .position_mode = PositionMode::kWhole};
  const SolverResult expected = reconstruct_scan();
  std::vector<uint32_t> placement(15, 1);
  placement[3] = placement[13] = 2;
  expect_same_result_on_other_nodes(0, expected, placement);
}

TEST_F(SyntheticScanTest, RunsNoTrialAfterAGoodFitWithAGivenProbe) {
  gives_probe_ = true;
  const SolverResult result = reconstruct_scan();
  EXPECT_EQ(result.model->held_out_error, std::nullopt);
  EXPECT_THAT(result.warnings, IsEmpty());
}

TEST_F(SyntheticScanTest, GivesTheImageOfTheRightAxesAlsoAfterARestore) {
  gives_probe_ = true;
  const SolverResult expected = reconstruct_scan();
  for (Position& position : scan_.positions) position = {position.column, -position.row};
  parameters_.checkpoint_interval = 100;
  const SolverResult result = reconstruct_scan();
  EXPECT_TRUE(result.object == expected.object);
  EXPECT_EQ(result.origin, expected.origin);
  EXPECT_EQ(format_axis_mapping(result.model->position_axes), "y,-x");
  // One checkpoint of the discarded rounds, and one of the repeated rounds.
  for (const uint64_t restored_round : {100, 250}) expect_same_result_on_other_nodes(restored_round, result);
}

TEST_F(SyntheticScanTest, ReversesTheCurvatureOfAGivenProbeAlsoAfterARestore) {
  gives_probe_ = true;
  const SolverResult expected = reconstruct_scan();
  scan_.probe = make_twin_probe(scan_.probe);
  parameters_.checkpoint_interval = 100;
  const SolverResult result = reconstruct_scan();
  EXPECT_TRUE(result.object == expected.object);
  for (const uint64_t restored_round : {100, 250}) expect_same_result_on_other_nodes(restored_round, result);
}

TEST_F(SyntheticScanTest, FindsWrongAxesAtALowDose) {
  gives_probe_ = true;
  scan_ = make_synthetic_scan({.photon_count = 2000});
  mirror_columns();
  EXPECT_EQ(format_axis_mapping(reconstruct_scan().model->position_axes), "-x,y");
}

TEST_F(SyntheticScanTest, GivesTheImageOfTheRightScaleAlsoAfterARestore) {
  gives_probe_ = true;
  scale_positions(1.2);
  parameters_.checkpoint_interval = 100;
  const SolverResult result = reconstruct_scan();
  EXPECT_LT(get_image_error(result), 0.05);
  for (const uint64_t restored_round : {100, 250}) expect_same_result_on_other_nodes(restored_round, result);
}

TEST_F(SyntheticScanTest, SelectsTheMirroredAxisByTheAbsorption) {
  mirror_columns();
  scale_positions(-1);
  const SolverResult result = reconstruct_scan();
  EXPECT_LT(get_image_error(result), 0.05);
  EXPECT_GT(result.model->normalized_defocus, 0);
  EXPECT_THAT(result.warnings, ElementsAre(HasSubstr("axes x,-y fit")));
}

TEST_F(SyntheticScanTest, AcceptsAPhaseAdvanceIfTheUserGaveTheAxes) {
  scan_ = make_synthetic_scan({.exponent = {-0.3, 0.9}});
  parameters_.axis_convention.position_axes = AxisMapping{};
  const SolverResult result = reconstruct_scan();
  EXPECT_LT(get_image_error(result), 0.05);
  EXPECT_EQ(classify_phase_sign(result.model->absorption_correlation), PhaseSign::kContradicted);
  EXPECT_THAT(result.warnings, IsEmpty());
}

TEST_F(SyntheticScanTest, FitsAVaryingExposureAlsoAfterARestore) {
  gives_probe_ = true;
  for (size_t index = 0; index < scan_.frames.size(); ++index) {
    const float exposure = 1 - 0.1f * static_cast<float>(index * index % 7);
    for (float& intensity : scan_.frames[index]) intensity = std::round(intensity * exposure);
  }
  parameters_.checkpoint_interval = 100;
  const SolverResult result = reconstruct_scan();
  EXPECT_LT(get_image_error(result), 0.025);
  EXPECT_THAT(result.warnings, ElementsAre(HasSubstr("the exposure varies")));
  expect_same_result_on_other_nodes(100, result);
}

TEST_F(SyntheticScanTest, NamesTooFewRounds) {
  gives_probe_ = true;
  parameters_.round_count = 1;
  EXPECT_THAT(reconstruct_scan().warnings, ElementsAre(HasSubstr("too few --rounds (1)")));
}

TEST(AxisConventionTest, NamesTheOptionThatPrecedesTheDetectorAxes) {
  const AxisConvention convention{.detector_axes = {.swaps_axes = true, .negates_x = true}};
  EXPECT_EQ(format_axis_mapping(convention.convert_to_position_axes({.negates_x = true})), "x,-y");
}

/// The parameter is whether the user gives the probe.
class FitDiagnosisTest : public SyntheticScanTest, public testing::WithParamInterface<bool> {
 protected:
  FitDiagnosisTest() { gives_probe_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(GivenProbe, FitDiagnosisTest, testing::Bool(), testing::PrintToStringParamName());

TEST_P(FitDiagnosisTest, CorrectsAMirroredAxis) {
  mirror_columns();
  const SolverResult result = reconstruct_scan();
  EXPECT_LT(get_image_error(result), 0.05);
  EXPECT_THAT(result.warnings,
              ElementsAre(AllOf(HasSubstr("axes -x,y fit"), HasSubstr("the image uses them"))));
}

TEST_P(FitDiagnosisTest, NamesTwoNegatedAxesAlthoughTheyFitPerfectly) {
  // A given probe is its own twin only in the focus.
  scan_ = make_synthetic_scan({.pupil_radius = 0.13,
                               .normalized_defocus = gives_probe_ ? 0.0 : 40.0,
                               .step = 2,
                               .exponent = {-0.08, -0.9}});
  scale_positions(-1);
  EXPECT_THAT(reconstruct_scan().warnings, ElementsAre(HasSubstr("--position-axes=-x,-y")));
}

TEST_P(FitDiagnosisTest, CorrectsTheScaleOfThePositions) {
  const SyntheticScanOptions smooth_beam{.pupil = Pupil::kGaussian, .normalized_defocus = 35};
  const SyntheticScanOptions focused_beam{.pupil_radius = 0.13, .normalized_defocus = 0, .step = 2};
  for (const auto& [options, factor] :
       {std::pair(smooth_beam, 1.1), {smooth_beam, 0.7}, {focused_beam, 1.2}}) {
    scan_ = make_synthetic_scan(options);
    scale_positions(factor);
    const SolverResult result = reconstruct_scan();
    EXPECT_NEAR(result.model->position_scale * factor, 1, 0.015) << "factor " << factor;
    EXPECT_LT(get_image_error(result), 0.05) << "factor " << factor;
    EXPECT_THAT(result.warnings, ElementsAre(HasSubstr("the image uses that scale")));
  }
}

TEST_P(FitDiagnosisTest, FindsTheScaleOfASampleWithTwoMaterials) {
  scan_ = make_synthetic_scan({.pupil = Pupil::kGaussian,
                               .normalized_defocus = 35,
                               .exponent = {-0.05, -0.9},
                               .second_exponent = {{-0.6, -0.2}}});
  EXPECT_THAT(reconstruct_scan().warnings, IsEmpty());
  scale_positions(1.2);
  EXPECT_NEAR(reconstruct_scan().model->position_scale * 1.2, 1, 0.03);
}

TEST_P(FitDiagnosisTest, OnlyNamesBetterAxesIfTheUserGaveSome) {
  mirror_columns();
  parameters_.axis_convention.position_axes = AxisMapping{.negates_x = true};
  const SolverResult result = reconstruct_scan();
  EXPECT_EQ(format_axis_mapping(result.model->position_axes), "-x,y");
  EXPECT_THAT(result.warnings, ElementsAre(HasSubstr("the fit is poor"), HasSubstr("axes x,y fit")));
}

TEST_P(FitDiagnosisTest, NamesThePositionsOfAnotherScan) {
  scan_.positions = make_synthetic_scan({.is_spiral = true}).positions;
  EXPECT_THAT(reconstruct_scan().warnings, ElementsAre(HasSubstr("positions of another scan")));
}

TEST_P(FitDiagnosisTest, NamesTooLittleOverlap) {
  scan_ = make_synthetic_scan({.pupil = Pupil::kGaussian, .side_frame_count = 8, .step = 18});
  EXPECT_THAT(reconstruct_scan().warnings, ElementsAre(HasSubstr("too little overlap")));
}

}  // namespace
}  // namespace lockstep::ptycho
