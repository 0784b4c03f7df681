#include "storage/format/content_hasher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <array>

#include "lockstep/status.h"

namespace lockstep::storage {

ContentHasher::ContentHasher(BlockKey key, Algorithm algorithm) {
  static EVP_MAC* const gmac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_GMAC, nullptr);
  static EVP_MAC* const siphash = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr);
  LOCKSTEP_CHECK(gmac != nullptr && siphash != nullptr);
  char cipher_name[] = "AES-128-GCM";
  // The hash authenticates nothing, so the initialization vector can be constant.
  std::array<unsigned char, 12> initialization_vector{};
  const OSSL_PARAM gmac_parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_CIPHER, cipher_name, 0),
      OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_IV, initialization_vector.data(),
                                        initialization_vector.size()),
      OSSL_PARAM_construct_end()};
  size_t hash_size_bytes = sizeof(uint64_t);
  const OSSL_PARAM siphash_parameters[] = {OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &hash_size_bytes),
                                           OSSL_PARAM_construct_end()};
  const bool is_gmac = algorithm == Algorithm::kGmac;
  context_.reset(EVP_MAC_CTX_new(is_gmac ? gmac : siphash), EVP_MAC_CTX_free);
  const bool is_initialized =
      context_ && EVP_MAC_init(context_.get(), reinterpret_cast<const unsigned char*>(&key), sizeof(key),
                               is_gmac ? gmac_parameters : siphash_parameters) == 1;
  LOCKSTEP_CHECK(is_initialized);
}

void ContentHasher::add_bytes(ByteSpan bytes) {
  EVP_MAC_update(context_.get(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint64_t ContentHasher::compute_hash() const {
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> copy(EVP_MAC_CTX_dup(context_.get()),
                                                                       EVP_MAC_CTX_free);
  std::array<uint64_t, 2> tag{};
  size_t size_bytes = 0;
  const bool is_computed = copy && EVP_MAC_final(copy.get(), reinterpret_cast<unsigned char*>(tag.data()),
                                                 &size_bytes, sizeof(tag)) == 1;
  LOCKSTEP_CHECK(is_computed);
  return tag[0];
}

}  // namespace lockstep::storage
