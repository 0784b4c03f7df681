// A block identifier as an ordered value.
#pragma once

#include "lockstep/types.h"
#include "proto/common.pb.h"

namespace lockstep::storage {

struct BlockKey {
  uint64_t writer_id = 0;
  uint64_t unique_id = 0;

  friend auto operator<=>(const BlockKey&, const BlockKey&) = default;
};

inline BlockKey to_block_key(const proto::BlockId& id) { return {id.writer_id(), id.unique_id()}; }

inline proto::BlockId to_block_id(BlockKey key) {
  proto::BlockId id;
  id.set_writer_id(key.writer_id);
  id.set_unique_id(key.unique_id);
  return id;
}

inline std::string format_block_key(BlockKey key) {
  return fmt::format("{:016x}-{:016x}", key.writer_id, key.unique_id);
}

}  // namespace lockstep::storage
