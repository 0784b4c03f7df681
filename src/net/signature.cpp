#include "net/signature.h"

#include <openssl/crypto.h>

#include "common/hmac.h"

namespace lockstep {

std::string sign_body(std::string_view key, const std::string& context, const std::string& body) {
  return compute_mac(key, context + body) + body;
}

Result<std::string> verify_body(std::string_view key, const std::string& context, const std::string& frame,
                                size_t minimum_size_bytes) {
  if (frame.size() >= kMacSizeBytes + minimum_size_bytes) {
    std::string body = frame.substr(kMacSizeBytes);
    if (CRYPTO_memcmp(compute_mac(key, context + body).data(), frame.data(), kMacSizeBytes) == 0) return body;
  }
  return make_error(ErrorCode::kPermissionDenied, "authentication failed: the peer has another data key");
}

}  // namespace lockstep
