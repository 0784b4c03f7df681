#include "common/log.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(LogTest, SeparatesTheEventFromItsFields) {
  EXPECT_EQ(format_log_fields(R"(worker lost: worker_id=3 reason="a: b=c")"),
            R"(message="worker lost" worker_id=3 reason="a: b=c")");
}

TEST(LogTest, QuotesTextWithoutFields) {
  EXPECT_EQ(format_log_fields("failed: two\nlines x=\"1\""), R"(message="failed: two\nlines x=\"1\"")");
}

TEST(LogTest, EscapesTextThatEndsInAnIncompleteUtf8Sequence) {
  EXPECT_EQ(format_log_fields("cannot open caf\xe9"), R"(message="cannot open caf\xe9")");
}

}  // namespace
}  // namespace lockstep
