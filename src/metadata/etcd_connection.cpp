#include "metadata/etcd_connection.h"

#include <fcntl.h>
#include <httplib.h>

namespace lockstep::etcd {
namespace {

constexpr int kHttpOk = 200;

}  // namespace

Result<std::unique_ptr<MemberConnection>> MemberConnection::create(const EtcdOptions& options,
                                                                   size_t member_index, Duration timeout) {
  std::unique_ptr<MemberConnection> connection(new MemberConnection(options, member_index, timeout));
  if (!connection->client_->is_valid()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load the etcd client certificate {} with the key {}",
                      options.certificate_file.string(), options.key_file.string());
  }
  return connection;
}

MemberConnection::MemberConnection(const EtcdOptions& options, size_t member_index, Duration timeout) {
  const EtcdEndpoint& endpoint = options.endpoints[member_index];
  address_ = fmt::format("{}:{}", endpoint.host, endpoint.port);
  client_ = std::make_unique<httplib::SSLClient>(
      endpoint.host, endpoint.port, options.certificate_file.string(), options.key_file.string());
  client_->set_ca_cert_path(options.authority_file.string());
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
  client_->set_connection_timeout(timeout);
  client_->set_read_timeout(timeout);
  client_->set_write_timeout(timeout);
  client_->set_socket_options([this](int descriptor) {
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    const std::scoped_lock lock(socket_mutex_);
    socket_.reset(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  });
}

MemberConnection::~MemberConnection() = default;

Result<std::string> MemberConnection::send_request(const char* path, const std::string& body) {
  httplib::Result response =
      body.empty() ? client_->Get(path) : client_->Post(path, body, "application/json");
  if (!response) {
    return make_error(ErrorCode::kUnavailable, "request to etcd member {} failed: {}", address_,
                      httplib::to_string(response.error()));
  }
  if (response->status != kHttpOk) {
    return make_error(ErrorCode::kUnavailable, "etcd member {} returned HTTP status {}: {}", address_,
                      response->status, response->body);
  }
  return std::move(response->body);
}

void MemberConnection::interrupt_request() {
  const std::scoped_lock lock(socket_mutex_);
  if (socket_.is_valid()) shutdown(socket_.get(), SHUT_RDWR);
}

}  // namespace lockstep::etcd
