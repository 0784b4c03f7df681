#include "lockstep/status.h"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace lockstep {
namespace {

ErrorCode classify_errno(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
    case EADDRINUSE:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case EDQUOT:
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOSPC:
      return ErrorCode::kResourceExhausted;
    case EAGAIN:
    case ECONNREFUSED:
    case ECONNRESET:
    case EHOSTUNREACH:
    case ENETUNREACH:
    case EPIPE:
    case ETIMEDOUT:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kInternal;
  }
}

}  // namespace

std::string_view get_error_code_name(ErrorCode code) {
  static constexpr std::array<std::string_view, 14> kNames = {"ok",
                                                              "invalid_argument",
                                                              "not_found",
                                                              "already_exists",
                                                              "permission_denied",
                                                              "failed_precondition",
                                                              "resource_exhausted",
                                                              "unavailable",
                                                              "deadline_exceeded",
                                                              "aborted",
                                                              "cancelled",
                                                              "data_loss",
                                                              "internal",
                                                              "defective_node"};
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Status Status::with_context(std::string_view context) const {
  return ok() ? *this : make_error(code_, "{}: {}", context, message_);
}

std::string Status::to_string() const {
  return ok() ? "ok" : fmt::format("{}: {}", get_error_code_name(code_), message_);
}

Status make_errno_error(std::string_view operation) {
  const int error_number = errno;
  return make_error(classify_errno(error_number), "{}: {}", operation,
                    std::generic_category().message(error_number));
}

void abort_on_failed_check(const char* file, int line, std::string_view description) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, description);
  std::abort();
}

}  // namespace lockstep
