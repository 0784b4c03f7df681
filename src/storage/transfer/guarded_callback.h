#pragma once

#include <utility>

#include "net/lifetime.h"

namespace lockstep::storage {

/// Returns a callback that calls `function` unless `lifetime` has ended. Both happen on one thread.
template <typename Function>
auto guard_callback(const Lifetime& lifetime, Function function) {
  return [observer = lifetime.observe(), function = std::move(function)](auto&&... arguments) {
    if (!observer.expired()) function(std::forward<decltype(arguments)>(arguments)...);
  };
}

}  // namespace lockstep::storage
