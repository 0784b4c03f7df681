#include "storage/format/block_grant.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <cstring>

#include "common/hmac.h"

namespace lockstep::storage {
namespace {

constexpr size_t kGrantSizeBytes = 16;

std::string compute_grant(std::string_view data_key, BlockOperation operation, const proto::BlockId& id) {
  const std::string claim =
      fmt::format("grant {} {} {}", static_cast<char>(operation), id.writer_id(), id.unique_id());
  return compute_mac(data_key, claim).substr(0, kGrantSizeBytes);
}

}  // namespace

std::string derive_user_key(std::string_view data_key) { return compute_mac(data_key, "user key"); }

void add_grant(std::string_view data_key, BlockOperation operation, proto::BlockId& id) {
  id.set_grant(compute_grant(data_key, operation, id));
}

void add_read_grants(std::string_view data_key, proto::Manifest& manifest) {
  for (proto::Part& part : *manifest.mutable_parts())
    add_grant(data_key, BlockOperation::kRead, *part.mutable_block()->mutable_id());
}

uint64_t derive_upload_writer_id(std::string_view secret) {
  uint64_t writer_id = 0;
  std::memcpy(&writer_id, compute_mac(secret, "upload").data(), sizeof(writer_id));
  return writer_id;
}

bool has_grant(std::string_view data_key, BlockOperation operation, const proto::BlockId& id) {
  if (id.grant().size() != kGrantSizeBytes) return derive_upload_writer_id(id.grant()) == id.writer_id();
  return CRYPTO_memcmp(compute_grant(data_key, operation, id).data(), id.grant().data(), kGrantSizeBytes) ==
         0;
}

Status make_missing_grant_error() {
  return {ErrorCode::kPermissionDenied,
          "the user has no grant for a block; a client of an earlier release must be upgraded"};
}

}  // namespace lockstep::storage
