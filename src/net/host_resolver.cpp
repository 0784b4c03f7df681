#include "net/host_resolver.h"

#include <netdb.h>
#include <resolv.h>

#include <asio/post.hpp>
#include <cstring>
#include <thread>

#include "net/socket_address.h"

namespace lockstep {
namespace {

constexpr Duration kRefreshInterval = std::chrono::seconds(1);
constexpr size_t kMaximumThreadCount = 64;
/// The default of resolv.conf, 5 s for each name server, exceeds the timeouts of connections and links.
constexpr int kFirstNameServerTimeoutSeconds = 1;

Result<HostResolver::Addresses> query_addresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first_entry = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &first_entry); error != 0) {
    return make_error(error == EAI_AGAIN ? ErrorCode::kDeadlineExceeded : ErrorCode::kNotFound,
                      "cannot resolve \"{}\": {}", host, ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first_entry, ::freeaddrinfo);
  HostResolver::Addresses addresses;
  for (const addrinfo* entry = first_entry; entry != nullptr; entry = entry->ai_next) {
    SocketAddress address;
    std::memcpy(address.data(), entry->ai_addr, entry->ai_addrlen);
    addresses.push_back(address.address());
  }
  return addresses;
}

/// Changes `_res`, which is the calling thread's own copy of resolv.conf.
Result<HostResolver::Addresses> look_up_host(const std::string& host) {
  ::res_init();
  const int configured_timeout_seconds = std::exchange(_res.retrans, kFirstNameServerTimeoutSeconds);
  Result<HostResolver::Addresses> addresses = query_addresses(host);
  if (addresses.status().code() != ErrorCode::kDeadlineExceeded) return addresses;
  _res.retrans = configured_timeout_seconds;
  return query_addresses(host);
}

}  // namespace

HostResolver& HostResolver::get_instance(EventLoop& loop) {
  return asio::use_service<HostResolver>(loop.get_context());
}

HostResolver::HostResolver(asio::io_context& context) : service(context) {}

void HostResolver::shutdown() {
  const std::lock_guard lock(thread_state_->mutex);
  thread_state_->has_loop = false;
}

HostResolver::Addresses HostResolver::resolve_host(const std::string& host, ResultCallback on_resolved) {
  Entry& entry = entries_[host];
  const bool must_wait = entry.addresses.empty() && on_resolved;
  if (must_wait) entry.callbacks.push_back(std::move(on_resolved));
  if (!entry.is_resolving && (must_wait || Clock::now() >= entry.refresh_time)) {
    entry.is_resolving = true;
    queued_hosts_.insert(entry.addresses.empty() ? queued_hosts_.begin() : queued_hosts_.end(), host);
    start_queued_lookups();
  }
  return entry.addresses;
}

void HostResolver::start_queued_lookups() {
  for (; !queued_hosts_.empty() && thread_count_ < kMaximumThreadCount; queued_hosts_.pop_front()) {
    ++thread_count_;
    std::thread([this, state = thread_state_, host = queued_hosts_.front()] {
      const Result<Addresses> addresses = look_up_host(host);
      const std::lock_guard lock(state->mutex);
      if (state->has_loop)
        asio::post(get_io_context(), [this, host, addresses] { finish_lookup(host, addresses); });
    }).detach();
  }
}

void HostResolver::finish_lookup(const std::string& host, const Result<Addresses>& addresses) {
  --thread_count_;
  start_queued_lookups();
  Entry& entry = entries_.at(host);
  entry.is_resolving = false;
  entry.refresh_time = Clock::now() + kRefreshInterval;
  if (addresses.ok()) entry.addresses = *addresses;
  for (const ResultCallback& callback : std::exchange(entry.callbacks, {})) callback(addresses);
}

}  // namespace lockstep
