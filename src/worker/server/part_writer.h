#pragma once

#include <list>
#include <map>

#include "common/memory_mapping.h"
#include "storage/node/storage_service.h"
#include "worker/server/deferred_calls.h"

namespace lockstep {

/// A Write that has been checked against its memory file.
struct MappedWrite {
  static Result<MappedWrite> map_write(proto::Write write, std::span<const FileDescriptor> descriptors);

  proto::Write write;
  MemoryMapping content;
};

/// Stores the Writes of a node's processes for one manifest. Large writes become blocks at once. Small ones
/// are retained and merged at the end, so that a manifest has about one part per node.
class PartWriter {
 public:
  struct Options {
    uint64_t writer_id = 0;
    uint32_t replication_factor = 0;
    std::vector<std::string> required_labels;
    bool is_checkpoint = false;
    /// Gets the parts, by process and then in the order of its writes, or the first error. May destroy the
    /// writer.
    std::function<void(Result<std::vector<proto::Part>>)> on_complete;
  };

  PartWriter(EventLoop& loop, StorageService& storage, Options options);

  /// Calls `on_accepted`, possibly before it returns, when the process may write more.
  void add_write(uint32_t process_index, MappedWrite write, Callback on_accepted);
  /// Omits the writes that the process has added so far. All of them must have been accepted.
  void discard_writes(uint32_t process_index) { blocks_by_process_.erase(process_index); }
  /// Call it once, after the last write.
  void finish_parts();

 private:
  struct Block {
    bool is_retained() const { return operation == nullptr; }

    proto::Part part;
    std::vector<MemoryMapping> contents;
    size_t size_bytes = 0;
    PendingOperation operation;
  };

  static void append_block(Block& target, Block& source);
  void store_block(Block& block, Callback on_stored);
  void complete_if_stored();

  StorageService& storage_;
  Options options_;
  std::map<uint32_t, std::list<Block>> blocks_by_process_;
  std::optional<std::list<Block>> final_blocks_;
  size_t pending_block_count_ = 0;
  DeferredCalls deferred_;
};

}  // namespace lockstep
