// Resolves host names for the sockets of one loop (docs/formats/transport.md). Private to src/net.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <deque>
#include <map>
#include <mutex>

#include "lockstep/status.h"
#include "net/event_loop.h"

namespace lockstep {

/// A name that has been resolved once never waits for a name server again: its addresses stay in use while
/// they are refreshed, and if that fails. Different names are resolved concurrently.
class HostResolver final : public asio::io_context::service {
 public:
  using Addresses = std::vector<asio::ip::address>;
  using ResultCallback = std::function<void(const Result<Addresses>&)>;

  static inline asio::io_context::id id;  // Required by asio::use_service.

  static HostResolver& get_instance(EventLoop& loop);
  explicit HostResolver(asio::io_context& context);

  /// Returns the last known addresses of `host`, and starts a lookup unless they are recent. If there are
  /// none, `on_resolved` later gets the result of that lookup.
  Addresses resolve_host(const std::string& host, ResultCallback on_resolved = nullptr);

 private:
  struct Entry {
    Addresses addresses;
    bool is_resolving = false;
    TimePoint refresh_time;
    std::vector<ResultCallback> callbacks;
  };

  /// A lookup cannot be interrupted, so its thread may outlive the loop.
  struct ThreadState {
    std::mutex mutex;
    bool has_loop = true;
  };

  void shutdown() override;
  void start_queued_lookups();
  void finish_lookup(const std::string& host, const Result<Addresses>& addresses);

  std::map<std::string, Entry> entries_;
  std::deque<std::string> queued_hosts_;
  size_t thread_count_ = 0;
  const std::shared_ptr<ThreadState> thread_state_ = std::make_shared<ThreadState>();
};

}  // namespace lockstep
