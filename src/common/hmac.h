// HMAC-SHA256. A target that includes this header links OpenSSL::Crypto.
#pragma once

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <string>
#include <string_view>

#include "lockstep/status.h"

namespace lockstep {

inline std::string compute_mac(std::string_view key, std::string_view text) {
  std::string mac(SHA256_DIGEST_LENGTH, '\0');
  LOCKSTEP_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                      reinterpret_cast<unsigned char*>(mac.data()), nullptr) != nullptr);
  return mac;
}

}  // namespace lockstep
