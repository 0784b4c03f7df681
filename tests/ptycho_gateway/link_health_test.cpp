#include "ptycho/gateway/link_health.h"

#include <gtest/gtest.h>

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

void record_empty_reads(SilenceMeter& meter, bool is_answer_due, Duration duration) {
  for (; duration > 0ms; duration -= 10ms) meter.record_read(false, is_answer_due, 10ms);
}

TEST(SilenceMeterTest, AnsweredProbesEndAFailureOnlyAfterTheRetransmissionBackoff) {
  SilenceMeter meter;
  record_empty_reads(meter, false, 60s);
  record_empty_reads(meter, true, 300ms);
  EXPECT_TRUE(meter.check_responsiveness().ok());
  record_empty_reads(meter, true, 7s);
  record_empty_reads(meter, false, 9s);
  EXPECT_FALSE(meter.check_responsiveness().ok());
  record_empty_reads(meter, false, 1s);
  EXPECT_TRUE(meter.check_responsiveness().ok());
}

TEST(SilenceMeterTest, ReceivedBytesEndAFailureAtOnce) {
  SilenceMeter meter;
  record_empty_reads(meter, true, 7s);
  EXPECT_FALSE(meter.check_responsiveness().ok());
  meter.record_read(true, false, 10ms);
  EXPECT_TRUE(meter.check_responsiveness().ok());
}

}  // namespace
}  // namespace lockstep::ptycho
