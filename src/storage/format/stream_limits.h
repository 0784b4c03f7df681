// Bounds on which the catalog and its clients agree.
#pragma once

#include "lockstep/types.h"

namespace lockstep::storage {

/// The assigned and unused segments that a writer keeps, so that starting a segment never waits.
inline constexpr size_t kSpareSegmentCount = 4;
inline constexpr size_t kMaximumOpenSegmentCount = 64;
inline constexpr Duration kWriterHeartbeatInterval = std::chrono::milliseconds(500);
/// The catalog recovers the segments of a writer that sends no update for this time.
inline constexpr Duration kWriterLeaseDuration = std::chrono::seconds(5);
/// The catalog answers a watch after this time at the latest, well within the timeout of a request.
inline constexpr Duration kMaximumWatchDuration = std::chrono::seconds(1);

}  // namespace lockstep::storage
