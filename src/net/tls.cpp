#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include <cstring>

#include "net/byte_stream.h"

namespace lockstep {
namespace {

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

int write_without_sigpipe(BIO* bio, const char* bytes, int size_bytes) {
  const ssize_t result = ::send(BIO_get_fd(bio, nullptr), bytes, size_bytes, MSG_NOSIGNAL);
  BIO_clear_retry_flags(bio);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) BIO_set_retry_write(bio);
  return static_cast<int>(result);
}

// OpenSSL's socket BIO raises SIGPIPE, whose disposition belongs to the program that links this library.
BIO_METHOD* create_socket_method() {
  const BIO_METHOD* base = BIO_s_socket();
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOCKET, "socket without SIGPIPE");
  BIO_meth_set_write(method, write_without_sigpipe);
  BIO_meth_set_read(method, BIO_meth_get_read(base));
  BIO_meth_set_ctrl(method, BIO_meth_get_ctrl(base));
  BIO_meth_set_create(method, BIO_meth_get_create(base));
  BIO_meth_set_destroy(method, BIO_meth_get_destroy(base));
  return method;
}

/// Returns the last such field. A proxy certificate appends a common name to the subject of its issuer.
std::string get_subject_field(const X509* certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  std::string text;
  for (int index = -1; (index = X509_NAME_get_index_by_NID(subject, field_id, index)) >= 0;) {
    const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
    text.assign(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)), ASN1_STRING_length(value));
  }
  return text;
}

Result<PeerIdentity> read_identity(X509* certificate) {
  std::string name = get_subject_field(certificate, NID_commonName);
  const std::string role_name = get_subject_field(certificate, NID_organizationalUnitName);
  if ((X509_get_extension_flags(certificate) & EXFLAG_PROXY) != 0) {
    if (role_name == to_string(PeerRole::kWorker)) return PeerIdentity{std::move(name), PeerRole::kUser};
    return make_error(ErrorCode::kPermissionDenied, "the proxy certificate of \"{}\" is not from a worker",
                      name);
  }
  for (const PeerRole role :
       {PeerRole::kUser, PeerRole::kAdministrator, PeerRole::kWorker, PeerRole::kCoordinator}) {
    if (role_name == to_string(role)) return PeerIdentity{std::move(name), role};
  }
  return make_error(ErrorCode::kPermissionDenied, "the certificate of \"{}\" has the unknown role \"{}\"",
                    name, role_name);
}

class TlsStream final : public ByteStream {
 public:
  TlsStream(int socket, const TlsContext& context, TlsSide side)
      : session_(SSL_new(context.get_handle()), SSL_free), side_(side) {
    static BIO_METHOD* const socket_method = create_socket_method();
    BIO* bio = BIO_new(socket_method);
    LOCKSTEP_CHECK(session_ != nullptr && bio != nullptr);
    BIO_set_fd(bio, socket, BIO_NOCLOSE);
    SSL_set_bio(session_.get(), bio, bio);
    if (side == TlsSide::kClient) {
      SSL_set_connect_state(session_.get());
    } else {
      SSL_set_accept_state(session_.get());
    }
  }

  Result<HandshakeState> advance_handshake() override {
    clear_errors();
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t progress, convert_result(SSL_do_handshake(session_.get())));
    if (progress == 0) {
      return SSL_want_write(session_.get()) ? HandshakeState::kNeedsWrite : HandshakeState::kNeedsRead;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(peer_identity_, read_identity(SSL_get0_peer_certificate(session_.get())));
    if (side_ == TlsSide::kClient && peer_identity_.role != PeerRole::kCoordinator) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the server's certificate has the role {}, not coordinator",
                        to_string(peer_identity_.role));
    }
    return HandshakeState::kComplete;
  }

  Result<size_t> read(MutableByteSpan destination, std::vector<FileDescriptor>&) override {
    const size_t size_bytes = std::min<size_t>(destination.size(), SSL3_RT_MAX_PLAIN_LENGTH);
    clear_errors();
    return convert_result(SSL_read(session_.get(), destination.data(), static_cast<int>(size_bytes)));
  }

  Result<size_t> write(std::span<const iovec> buffers, std::span<const FileDescriptor>) override {
    char record[SSL3_RT_MAX_PLAIN_LENGTH];
    size_t size_bytes = 0;
    for (const iovec& buffer : buffers) {
      const size_t copy_size_bytes = std::min(buffer.iov_len, sizeof(record) - size_bytes);
      std::memcpy(record + size_bytes, buffer.iov_base, copy_size_bytes);
      size_bytes += copy_size_bytes;
    }
    clear_errors();
    return convert_result(SSL_write(session_.get(), record, static_cast<int>(size_bytes)));
  }

  bool has_buffered_input() const override { return SSL_pending(session_.get()) > 0; }
  bool can_carry_descriptors() const override { return false; }

 private:
  static void clear_errors() {
    ERR_clear_error();
    errno = 0;
  }

  Result<size_t> convert_result(int result) {
    if (result > 0) return static_cast<size_t>(result);
    const int error_number = errno;
    const int error = SSL_get_error(session_.get(), result);
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return size_t{0};
    if (error != SSL_ERROR_SSL) return make_disconnection_error(error_number);
    std::string reason = take_openssl_error();
    if (const long verification = SSL_get_verify_result(session_.get()); verification != X509_V_OK) {
      reason += fmt::format(" ({})", X509_verify_cert_error_string(verification));
    }
    return make_error(ErrorCode::kPermissionDenied, "TLS authentication failed: {}", reason);
  }

  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  TlsSide side_;
};

Status make_load_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(), take_openssl_error());
}

}  // namespace

Result<TlsContext> TlsContext::load(const TlsCredentials& credentials) {
  // Without NO_ATEXIT, OpenSSL frees its state at exit while a client's thread may still use it.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  TlsContext context;
  context.handle_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* handle = context.get_handle();
  if (handle == nullptr) return make_error(ErrorCode::kInternal, "SSL_CTX_new: {}", take_openssl_error());
  SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
  // Some systems list P-384 first, whose key exchange takes milliseconds in OpenSSL 3.0. A new leader
  // performs one for every worker (journal/decisions/overload-collapse.md).
  SSL_CTX_set1_groups_list(handle, "X25519:P-256:P-384");
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_ALLOW_PROXY_CERTS);
  SSL_CTX_set_num_tickets(handle, 0);
  // Frames carry their own length, so a truncation is detected without close_notify.
  SSL_CTX_set_options(handle, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(handle, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                               SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  if (SSL_CTX_load_verify_file(handle, credentials.ca_file.c_str()) != 1) {
    return make_load_error(credentials.ca_file);
  }
  if (SSL_CTX_use_certificate_chain_file(handle, credentials.certificate_file.c_str()) != 1) {
    return make_load_error(credentials.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(handle, credentials.private_key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error(credentials.private_key_file);
  }
  return context;
}

std::unique_ptr<ByteStream> create_tls_stream(int socket, const TlsContext& context, TlsSide side) {
  return std::make_unique<TlsStream>(socket, context, side);
}

}  // namespace lockstep
