// Byte ranges, time and identifiers.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace lockstep {

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

inline ByteSpan to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// An integer that does not convert to an identifier with another `Tag`.
template <typename Tag, typename Integer = uint64_t>
struct Identifier {
  Integer value = 0;

  friend auto operator<=>(const Identifier&, const Identifier&) = default;
};

/// Jobs are numbered from 1 in order of submission.
using JobId = Identifier<struct JobTag>;

}  // namespace lockstep

template <typename Tag, typename Integer>
struct std::hash<lockstep::Identifier<Tag, Integer>> {
  size_t operator()(lockstep::Identifier<Tag, Integer> identifier) const noexcept { return identifier.value; }
};

template <typename Tag, typename Integer>
struct fmt::formatter<lockstep::Identifier<Tag, Integer>> {
  constexpr auto parse(format_parse_context& context) { return context.begin(); }
  auto format(lockstep::Identifier<Tag, Integer> identifier, format_context& context) const {
    return fmt::format_to(context.out(), "{}", identifier.value);
  }
};
