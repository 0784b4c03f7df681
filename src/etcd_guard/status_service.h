// The exchange of MemberStatus between guards, over mutual TLS with etcd's credentials.
#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "cluster/etcd_configuration.h"
#include "etcd_guard/start_policy.h"
#include "net/connection.h"
#include "net/tcp.h"

namespace lockstep::etcd_guard {

/// Answers on a thread of its own, because the guard blocks in requests.
class StatusServer {
 public:
  StatusServer(TlsContext context, const MemberStatus& status)
      : context_(std::move(context)), status_(status) {}
  ~StatusServer() { loop_.stop(); }

  Status start_listening(const Endpoint& endpoint);
  /// Thread-safe.
  void set_status(const MemberStatus& status);

 private:
  void serve_connection(FileDescriptor socket);
  std::string encode_status();

  TlsContext context_;
  std::mutex mutex_;
  MemberStatus status_;
  EventLoop loop_;
  std::unique_ptr<TcpListener> listener_;
  std::list<std::unique_ptr<Connection>> connections_;
  std::jthread thread_;
};

/// Blocks. Returns nothing if the guard of `member` does not answer.
std::optional<MemberStatus> query_member_status(const TlsContext& context, const EtcdMember& member);

}  // namespace lockstep::etcd_guard
