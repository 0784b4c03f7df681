#pragma once

#include <functional>
#include <map>

#include "common/file_descriptor.h"

namespace lockstep {

/// A separate process that kills the processes of selected ProcessScopes while this process is stopped or
/// hangs. It ends with this object, or when this process dies.
class ScopeWatchdog {
 public:
  /// Selects a scope until it is destroyed.
  class Registration {
   public:
    /// The first renew_lease after an expiry calls `on_expired`, which must not destroy a Registration.
    Registration(ScopeWatchdog& watchdog, uint64_t scope_id, std::function<void()> on_expired);
    Registration(const Registration&) = delete;
    ~Registration();

   private:
    ScopeWatchdog& watchdog_;
    uint64_t scope_id_;
  };

  /// Call it while the process has one thread and is not a subreaper.
  /// The watchdog's process calls `clean_up` before it ends.
  static Result<ScopeWatchdog> create(Duration lease_duration, const std::function<void()>& clean_up);

  /// Ends the watchdog's process without that call.
  void cancel_cleanup();

  /// The selected scopes' processes are killed `lease_duration` after the latest call.
  void renew_lease();

 private:
  void send_update(uint64_t scope_id, bool is_selected);

  FileDescriptor socket_;
  Duration lease_duration_{};
  TimePoint renewal_time_;
  bool has_expired_ = false;
  std::map<uint64_t, std::function<void()>> expiry_callbacks_;  ///< By scope_id.
};

}  // namespace lockstep
