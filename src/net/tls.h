// Mutual TLS 1.3. A certificate's common name is the peer's name, and its organizational unit is its role.
#pragma once

#include <filesystem>
#include <memory>

#include "common/peer_identity.h"
#include "lockstep/status.h"

struct ssl_ctx_st;

namespace lockstep {

/// Paths of PEM files.
struct TlsCredentials {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
};

/// Loaded credentials for both directions. Thread-safe, and cheap to copy.
class TlsContext {
 public:
  static Result<TlsContext> load(const TlsCredentials& credentials);

  ssl_ctx_st* get_handle() const { return handle_.get(); }

 private:
  std::shared_ptr<ssl_ctx_st> handle_;
};

}  // namespace lockstep
