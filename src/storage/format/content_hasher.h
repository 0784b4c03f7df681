// A hash of a block's content that no choice of the content can predict.
#pragma once

#include <memory>

#include "lockstep/types.h"
#include "storage/format/block_key.h"

struct evp_mac_ctx_st;

namespace lockstep::storage {

/// The key of the hash is the block's random identifier.
class ContentHasher {
 public:
  /// kSipHash is only for reading pooled files of format version 2.
  enum class Algorithm { kGmac, kSipHash };

  explicit ContentHasher(BlockKey key, Algorithm algorithm = Algorithm::kGmac);

  void add_bytes(ByteSpan bytes);
  /// Further bytes can be added afterwards.
  uint64_t compute_hash() const;

 private:
  std::shared_ptr<evp_mac_ctx_st> context_;
};

}  // namespace lockstep::storage
