// Proofs that a user may read or write a block (docs/formats/storage-protocol.md).
#pragma once

#include <string>
#include <string_view>

#include "lockstep/status.h"
#include "proto/common.pb.h"

namespace lockstep::storage {

inline constexpr size_t kUploadSecretSizeBytes = 24;

enum class BlockOperation : char { kRead = 'r', kAppend = 'a' };

/// Returns the key that users get instead of `data_key`. Only storage ports accept it, and require grants
/// then.
std::string derive_user_key(std::string_view data_key);

void add_grant(std::string_view data_key, BlockOperation operation, proto::BlockId& id);
void add_read_grants(std::string_view data_key, proto::Manifest& manifest);

/// `secret` is the grant of every operation on the blocks of this writer. Only the uploading client knows it.
uint64_t derive_upload_writer_id(std::string_view secret);

bool has_grant(std::string_view data_key, BlockOperation operation, const proto::BlockId& id);

Status make_missing_grant_error();

}  // namespace lockstep::storage
