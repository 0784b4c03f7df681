#include "coordinator/core/access_token.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <cstring>

#include "common/hmac.h"

namespace lockstep {
namespace {

// A token is the hexadecimal form of an HMAC-SHA256 and its claim. The claim of an access token is the
// expiration time, a role byte and the user name.
constexpr size_t kRoleOffset = SHA256_DIGEST_LENGTH + sizeof(double);
constexpr char kAdministratorRole = 'a';
constexpr char kUserRole = 'u';
constexpr size_t kMaximumTokenSizeBytes = 512;

std::string sign_claim(std::string_view key, const std::string& claim) {
  std::string token;
  for (const unsigned char byte : compute_mac(key, claim) + claim) token += fmt::format("{:02x}", byte);
  return token;
}

bool are_tokens_equal(std::string_view expected, std::string_view token) {
  return expected.size() == token.size() && CRYPTO_memcmp(expected.data(), token.data(), token.size()) == 0;
}

Status make_token_error(std::string_view cause) {
  return make_error(ErrorCode::kPermissionDenied, "{}: open the URL that `lockstep status` prints", cause);
}

}  // namespace

std::string issue_access_token(std::string_view key, const Principal& viewer, double expiration_time) {
  const std::string time_bytes(reinterpret_cast<const char*>(&expiration_time), sizeof(expiration_time));
  return sign_claim(key,
                    time_bytes + (viewer.is_administrator ? kAdministratorRole : kUserRole) + viewer.user);
}

Result<Principal> verify_access_token(std::string_view key, const std::string& token, double current_time) {
  constexpr std::string_view kInvalidCause = "a valid access token is required";
  std::array<unsigned char, kMaximumTokenSizeBytes> bytes{};
  size_t size_bytes = 0;
  if (OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size_bytes, token.c_str(), '\0') != 1 ||
      size_bytes <= kRoleOffset) {
    return make_token_error(kInvalidCause);
  }
  double expiration_time = 0;
  std::memcpy(&expiration_time, &bytes[SHA256_DIGEST_LENGTH], sizeof(expiration_time));
  Principal viewer{.user = {bytes.begin() + kRoleOffset + 1, bytes.begin() + size_bytes},
                   .is_administrator = bytes[kRoleOffset] == kAdministratorRole};
  if (!are_tokens_equal(issue_access_token(key, viewer, expiration_time), token))
    return make_token_error(kInvalidCause);
  if (current_time >= expiration_time) return make_token_error("the access token has expired");
  return viewer;
}

std::string issue_metrics_token(std::string_view key) { return sign_claim(key, ""); }

bool is_metrics_token(std::string_view key, std::string_view token) {
  return are_tokens_equal(issue_metrics_token(key), token);
}

std::string compute_key_fingerprint(std::string_view key) { return sign_claim(key, "fingerprint"); }

}  // namespace lockstep
