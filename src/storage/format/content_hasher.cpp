#include "storage/format/content_hasher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "lockstep/status.h"

namespace lockstep::storage {

ContentHasher::ContentHasher(BlockKey key) {
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr);
  LOCKSTEP_CHECK(algorithm != nullptr);
  context_.reset(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  size_t hash_size_bytes = sizeof(uint64_t);
  const OSSL_PARAM parameters[] = {OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &hash_size_bytes),
                                   OSSL_PARAM_construct_end()};
  const bool is_initialized =
      context_ && EVP_MAC_init(context_.get(), reinterpret_cast<const unsigned char*>(&key), sizeof(key),
                               parameters) == 1;
  LOCKSTEP_CHECK(is_initialized);
}

void ContentHasher::add_bytes(ByteSpan bytes) {
  EVP_MAC_update(context_.get(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint64_t ContentHasher::compute_hash() const {
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> copy(EVP_MAC_CTX_dup(context_.get()),
                                                                       EVP_MAC_CTX_free);
  uint64_t hash = 0;
  size_t size_bytes = 0;
  const bool is_computed = copy && EVP_MAC_final(copy.get(), reinterpret_cast<unsigned char*>(&hash),
                                                 &size_bytes, sizeof(hash)) == 1;
  LOCKSTEP_CHECK(is_computed);
  return hash;
}

}  // namespace lockstep::storage
