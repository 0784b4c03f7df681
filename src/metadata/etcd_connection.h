// A persistent HTTPS connection to one etcd member.
#pragma once

#include <mutex>

#include "common/file_descriptor.h"
#include "metadata/etcd_store.h"

namespace httplib {
class SSLClient;
}

namespace lockstep::etcd {

class MemberConnection {
 public:
  /// Loads the credentials; the first request connects. `timeout` bounds each wait for the socket.
  static Result<std::unique_ptr<MemberConnection>> create(const EtcdOptions& options, size_t member_index,
                                                          Duration timeout);
  ~MemberConnection();

  /// Blocks, and returns the body of the response. Sends the request at most once. Not thread-safe.
  /// An empty `body` makes it a GET request.
  Result<std::string> send_request(const char* path, const std::string& body);
  /// Thread-safe. Makes the request in progress fail. The next request reconnects.
  void interrupt_request();

 private:
  MemberConnection(const EtcdOptions& options, size_t member_index, Duration timeout);

  std::string address_;
  std::unique_ptr<httplib::SSLClient> client_;
  std::mutex socket_mutex_;
  /// A duplicate of the client's socket, because SSLClient::stop blocks during a handshake.
  FileDescriptor socket_;
};

}  // namespace lockstep::etcd
