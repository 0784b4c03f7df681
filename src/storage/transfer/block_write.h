// A request to store a new block.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"
#include "proto/common.pb.h"

namespace lockstep {

struct BlockWrite {
  uint64_t writer_id = 0;             ///< The attempt that writes the block.
  std::vector<ByteSpan> ranges;       ///< The block is their concatenation.
  std::shared_ptr<const void> owner;  ///< Keeps `ranges` valid. It may be released on any thread.
  /// Fsynced replicas in distinct failure domains. 0: one local copy without fsync.
  uint32_t replication_factor = 0;
  std::vector<std::string> required_labels;
  bool is_checkpoint = false;  ///< A block of the same size will probably replace it soon.
  std::string grant;           ///< Of a client's upload.
  std::vector<proto::WorkerAddress> preferred_targets;  ///< They precede the writer's own replica set.
};

using BlockCallback = std::function<void(Result<proto::BlockRef>)>;

}  // namespace lockstep
