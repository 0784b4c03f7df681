// GoogleTest assertions for Status and Result<T>.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lockstep/status.h"

namespace lockstep {

inline const Status& get_status(const Status& status) { return status; }

template <typename T>
const Status& get_status(const Result<T>& result) {
  return result.status();
}

inline void PrintTo(const Status& status, std::ostream* stream) { *stream << status.to_string(); }

template <typename T>
void PrintTo(const Result<T>& result, std::ostream* stream) {
  *stream << result.status().to_string();
}

MATCHER(IsOk, "") { return arg.ok(); }
MATCHER_P(HasErrorCode, code, "") { return get_status(arg).code() == code; }
MATCHER_P2(HasError, code, substring, "") {
  return get_status(arg).code() == code && get_status(arg).message().find(substring) != std::string::npos;
}

}  // namespace lockstep

#define ASSERT_OK(...) ASSERT_THAT((__VA_ARGS__), ::lockstep::IsOk())
#define EXPECT_OK(...) EXPECT_THAT((__VA_ARGS__), ::lockstep::IsOk())
