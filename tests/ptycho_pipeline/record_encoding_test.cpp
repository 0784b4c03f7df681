#include "ptycho/control/record_encoding.h"

#include <gmock/gmock.h>

namespace lockstep::ptycho {
namespace {

using testing::ElementsAre;

TEST(RecordEncodingTest, NamedStatesSurviveTheStoredForm) {
  using enum StepState;
  for (const StepState step_state : {kRunning, kEndingBeforeRetry, kAwaitingRetry, kFinished}) {
    for (const PairingState pairing_state : {PairingState::kUndecided, PairingState::kPaired,
                                             PairingState::kIncomplete, PairingState::kRefused}) {
      for (const ResultState state : {ResultState::kAbsent, ResultState::kProvisional, ResultState::kFinal}) {
        ScanStatus status{.pairing_state = pairing_state, .step_state = step_state};
        if (pairing_state == PairingState::kPaired) status.position_stream_names = {"a/positions/1"};
        status.result = {.state = state,
                         .provisional_warning = state == ResultState::kProvisional ? "text" : ""};
        EXPECT_EQ(decode_control_record<ScanStatus>(encode_control_record(status)).value(), status);
      }
    }
  }
}

TEST(RecordEncodingTest, WarningsOfEarlierReleasesBecomeStates) {
  const ScanStatus status = decode_control_record<ScanStatus>(R"({
      "job_id.value": 4, "is_finished": true, "is_paired": true, "position_stream_names": ["a/positions/1"],
      "pairing_warning": "", "withdrawn_stream_names": [], "warnings": ["the gang waits for user code in rank 1"],
      "result": {"is_delivered": true, "warnings": ["the result is provisional: a gateway", "other"]}})")
                                .value();
  EXPECT_EQ(status.get_state(), ScanState::kSucceeded);
  EXPECT_EQ(status.pairing_state, PairingState::kPaired);
  EXPECT_EQ(status.blocked_reason, "the gang waits for user code in rank 1");
  EXPECT_EQ(status.result.state, ResultState::kProvisional);
  EXPECT_THAT(status.result.warnings, ElementsAre("other"));
}

}  // namespace
}  // namespace lockstep::ptycho
