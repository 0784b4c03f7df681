#include "dashboard/access_token.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

#include "lockstep/status.h"

namespace lockstep::dashboard {
namespace {

// A token is the hexadecimal form of an HMAC-SHA256, a role byte and the user name.
constexpr char kAdministratorRole = 'a';
constexpr char kUserRole = 'u';
constexpr size_t kMaximumTokenSizeBytes = 512;

}  // namespace

std::string issue_access_token(std::string_view key, const Principal& viewer) {
  const std::string claim = (viewer.is_administrator ? kAdministratorRole : kUserRole) + viewer.user;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> signature{};
  LOCKSTEP_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const unsigned char*>(claim.data()), claim.size(), signature.data(),
                      nullptr) != nullptr);
  std::string token;
  for (const unsigned char byte : std::string(signature.begin(), signature.end()) + claim)
    token += fmt::format("{:02x}", byte);
  return token;
}

std::optional<Principal> verify_access_token(std::string_view key, const std::string& token) {
  std::array<unsigned char, kMaximumTokenSizeBytes> bytes{};
  size_t size_bytes = 0;
  if (OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size_bytes, token.c_str(), '\0') != 1 ||
      size_bytes <= SHA256_DIGEST_LENGTH) {
    return std::nullopt;
  }
  const Principal viewer{.user = {bytes.begin() + SHA256_DIGEST_LENGTH + 1, bytes.begin() + size_bytes},
                         .is_administrator = bytes[SHA256_DIGEST_LENGTH] == kAdministratorRole};
  const std::string expected = issue_access_token(key, viewer);
  if (expected.size() != token.size() || CRYPTO_memcmp(expected.data(), token.data(), token.size()) != 0)
    return std::nullopt;
  return viewer;
}

}  // namespace lockstep::dashboard
