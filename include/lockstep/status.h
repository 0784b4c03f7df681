// Error handling: Status, Result<T> and assertions.
#pragma once

#include <fmt/core.h>

#include <concepts>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace lockstep {

/// Classifies an error by the caller's next action. The values are part of the wire protocols.
enum class ErrorCode : int {
  kOk = 0,
  kInvalidArgument = 1,     ///< Correct the request or its input.
  kNotFound = 2,            ///< The named object does not exist.
  kAlreadyExists = 3,       ///< Choose another name.
  kPermissionDenied = 4,    ///< Use other credentials.
  kFailedPrecondition = 5,  ///< Change the object's state first.
  kResourceExhausted = 6,   ///< Free disk space or memory, or request less.
  kUnavailable = 7,         ///< Repeat the call.
  kDeadlineExceeded = 8,    ///< The operation may still take effect.
  kAborted = 9,             ///< The attempt is fenced; the gang retries as a unit.
  kCancelled = 10,          ///< A user cancelled the operation.
  kDataLoss = 11,           ///< Stored data is corrupt or has no replica.
  kInternal = 12,           ///< A system call, a library or user code failed.
  kDefectiveNode = 13,      ///< A machine has computed wrong values; submit the job again.
};

/// Returns the snake_case name of `code`.
std::string_view get_error_code_name(ErrorCode code);

/// Success (the default), or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode code() const { return code_; }
  const std::string& message() const { return message_; }

  /// Returns this status with "`context`: " before its message. Success is unchanged.
  Status with_context(std::string_view context) const;
  std::string to_string() const;

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::string message_;
};

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

/// Returns the error for the current `errno`, with the message "`operation`: reason".
Status make_errno_error(std::string_view operation);

[[noreturn]] void abort_on_failed_check(const char* file, int line, std::string_view description);

}  // namespace lockstep

/// Asserts an invariant of this process, in every build type. Invalid input is a Status instead.
#define LOCKSTEP_CHECK(...) \
  ((__VA_ARGS__) ? void() : ::lockstep::abort_on_failed_check(__FILE__, __LINE__, #__VA_ARGS__))

/// Returns the Status from the enclosing function if it is an error.
#define LOCKSTEP_RETURN_IF_ERROR(...)                                                                      \
  do {                                                                                                     \
    if (::lockstep::Status lockstep_status = (__VA_ARGS__); !lockstep_status.ok()) return lockstep_status; \
  } while (false)

#define LOCKSTEP_CONCATENATE_TOKENS(left, right) left##right
#define LOCKSTEP_CONCATENATE(left, right) LOCKSTEP_CONCATENATE_TOKENS(left, right)
#define LOCKSTEP_ASSIGN_THROUGH(result, target, ...) \
  auto result = (__VA_ARGS__);                       \
  if (!result.ok()) return result.status();          \
  target = std::move(result).value()

/// Moves a Result's value to `target`, which may be a declaration, or returns its error.
#define LOCKSTEP_ASSIGN_OR_RETURN(target, ...) \
  LOCKSTEP_ASSIGN_THROUGH(LOCKSTEP_CONCATENATE(lockstep_result_, __COUNTER__), target, __VA_ARGS__)

namespace lockstep {

/// A value, or the error that prevented it. Accessing the value of an error aborts the process.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) { LOCKSTEP_CHECK(!status_.ok()); }
  Result(T&& value) : value_(std::move(value)) {}
  template <std::convertible_to<T> U>
  requires(!std::same_as<std::remove_cvref_t<U>, Status> && !std::same_as<std::remove_cvref_t<U>, Result>)
      Result(U&& value)
      : value_(std::in_place, std::forward<U>(value)) {}

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }

  T& value() & { return check_value(), *value_; }
  const T& value() const& { return check_value(), *value_; }
  T value() && { return check_value(), std::move(*value_); }
  T& operator*() & { return value(); }
  const T& operator*() const& { return value(); }
  T operator*() && { return std::move(*this).value(); }
  T* operator->() { return &value(); }
  const T* operator->() const { return &value(); }

 private:
  void check_value() const {
    if (!ok()) abort_on_failed_check(__FILE__, __LINE__, status_.to_string());
  }

  Status status_;
  std::optional<T> value_;
};

}  // namespace lockstep
